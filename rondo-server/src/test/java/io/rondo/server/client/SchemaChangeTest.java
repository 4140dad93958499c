package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.result.Rows;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import io.rondo.cql.StoredValue;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Schema changes, as clients of current and stale nodes see them. */
class SchemaChangeTest {
    private static final String SELECT = "SELECT * FROM ks.t WHERE k = 1";

    private TestCluster cluster;
    private TestCluster.TestNode node;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(2, TestCluster.DEFAULT_LIMITS);
        node = cluster.nodes.getFirst();
        client = RawClient.start(node.address);
        client.createTestTable();
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void staleNodeFetchesTheSchema() throws IOException {
        cluster.spreadsSchema = false;
        try (RawClient other = RawClient.start(cluster.nodes.getLast().address)) {
            client.query("CREATE TABLE ks.fresh (k int PRIMARY KEY)");
            assertThat(other.query("SELECT * FROM ks.fresh")).isInstanceOf(Rows.class);
            client.query("ALTER TABLE ks.fresh ADD v int");
            assertThat(other.query("SELECT v FROM ks.fresh")).isInstanceOf(Rows.class);
        }
    }

    @Test
    void staleNodeWritesToTheRecreatedTable() throws IOException {
        cluster.spreadsSchema = false;
        TestCluster.TestNode stale = cluster.nodes.getLast();
        stale.schemaRegister.catchUp();
        client.query("DROP TABLE ks.t");
        client.query("CREATE TABLE ks.t (k int PRIMARY KEY)");
        try (RawClient other = RawClient.start(stale.address)) {
            other.query("INSERT INTO ks.t (k) VALUES (1)");
        }
        assertThat(((Rows) client.query(SELECT)).getData()).hasSize(1);
    }

    @Test
    void staleNodeReadsTheTruncatedTable() throws IOException {
        cluster.spreadsSchema = false;
        TestCluster.TestNode stale = cluster.nodes.getLast();
        stale.schemaRegister.catchUp();
        client.query("INSERT INTO ks.t (k) VALUES (1)");
        client.query("TRUNCATE ks.t");
        try (RawClient other = RawClient.start(stale.address)) {
            assertThat(((Rows) other.query(SELECT)).getData()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"unrelated, 8", "t, 16"})
    void scanIsRepeatedOnlyIfItsOwnTableChanges(String changedTable, int expectedReadCount) throws Exception {
        client.query("CREATE TABLE ks.unrelated (k int PRIMARY KEY)");
        client.query("INSERT INTO ks.t (k) VALUES (1)");
        AtomicInteger readCount = new AtomicInteger();
        CompletableFuture<Runnable> firstRead = new CompletableFuture<>();
        cluster.interceptor = (read, _) -> {
            readCount.incrementAndGet();
            if (!firstRead.complete(read)) {
                read.run();
            }
        };
        client.send(RawClient.encode(2, new Query("SELECT k FROM ks.t")));
        firstRead.get(30, TimeUnit.SECONDS);
        try (RawClient other = RawClient.start(cluster.nodes.getLast().address)) {
            other.query("ALTER TABLE ks." + changedTable + " ADD added int");
        }
        firstRead.get().run();

        assertThat(((Rows) client.receive().message).getData()).hasSize(1);
        assertThat(readCount).hasValue(expectedReadCount);
    }

    @Test
    void tablesAreRefusedUntilTheirRestoreHasFinished() throws Exception {
        StoredValue<Schema> schema = new StoredValue<>(node.schemaRegister, new SchemaCodec(), Runnable::run);
        schema.update(current -> current.toRestored(current.inheritedHorizon(), true))
                .get();
        assertError(client.query(SELECT), ErrorCode.INVALID, "restore");
        assertError(
                client.call(new Batch(
                        (byte) 0,
                        List.of("INSERT INTO ks.t (k) VALUES (1)"),
                        List.of(List.of()),
                        1,
                        8,
                        1,
                        null,
                        Integer.MIN_VALUE)),
                ErrorCode.INVALID,
                "restore");
        assertThat(client.query("SELECT * FROM system.local")).isInstanceOf(Rows.class);

        schema.update(Schema::withRestoreFinished).get();
        assertThat(client.query(SELECT)).isInstanceOf(Rows.class);
    }

    @Test
    void pagingAcrossATruncateIsNotAProtocolError() throws IOException {
        client.query("INSERT INTO ks.t (k) VALUES (1)");
        client.query("INSERT INTO ks.t (k) VALUES (2)");
        ByteBuffer pagingState = ((Rows) scanOneRow(null)).getMetadata().pagingState;
        client.query("TRUNCATE ks.t");
        assertThat(((Rows) scanOneRow(pagingState)).getData()).isEmpty();
    }

    private Message scanOneRow(ByteBuffer pagingState) throws IOException {
        return client.call(new Query(
                "SELECT * FROM ks.t",
                new QueryOptions(1, List.of(), Map.of(), false, 1, pagingState, 8, 1, null, Integer.MIN_VALUE)));
    }

    @Test
    void onlyAChangeOfAnExistingTableRaisesTheFence() throws IOException {
        client.query("CREATE TABLE ks.unrelated (k int PRIMARY KEY)");
        assertThat(node.getSchemaFence()).isZero();
        client.query("ALTER TABLE ks.unrelated ADD v int");
        assertThat(node.getSchemaFence())
                .isEqualTo(node.schemaRegister.getCached().version());
    }

    @Test
    void truncateWaitsUntilEveryMajorityHasTheSchema() throws Exception {
        cluster.schemaCoverage = () -> false;
        CompletableFuture<Object> written = new CompletableFuture<>();
        node.schemaRegister.addListener(written::complete);
        client.send(RawClient.encode(2, new Query("TRUNCATE ks.t")));
        written.get(30, TimeUnit.SECONDS);
        Thread.sleep(100);
        assertThat(client.call(Options.INSTANCE)).isInstanceOf(Supported.class);
        cluster.schemaCoverage = () -> true;
        assertThat(client.receive().message.opcode).isEqualTo(Opcode.RESULT);
    }

    @Test
    void unconfirmedTruncateGetsAnErrorAfterWhichDriversDoNotResend() throws IOException {
        cluster.schemaCoverage = () -> {
            cluster.monotonicOffsetMicros.addAndGet(TimeUnit.MINUTES.toMicros(1));
            return false;
        };
        assertError(client.query("TRUNCATE ks.t"), ErrorCode.WRITE_TIMEOUT, "was applied");
    }

    @Test
    void exceptionAfterASchemaChangeIsNotADefiniteError() throws IOException {
        cluster.schemaCoverage = () -> {
            throw new IllegalStateException("injected");
        };
        assertError(client.query("TRUNCATE ks.t"), ErrorCode.WRITE_TIMEOUT, "may still be applied");
        assertError(client.query("DROP TABLE ks.t"), ErrorCode.WRITE_TIMEOUT, "may still be applied");
    }

    @Test
    void concurrentSchemaChangesAllApply() throws IOException {
        int tableCount = 40;
        try (RawClient other = RawClient.start(cluster.nodes.getLast().address)) {
            List<RawClient> clients = List.of(client, other);
            for (int index = 0; index < tableCount; index++) {
                clients.get(index % 2)
                        .send(RawClient.encode(index, new Query("CREATE TABLE ks.t" + index + " (k int PRIMARY KEY)")));
            }
            for (int index = 0; index < tableCount; index++) {
                assertThat(clients.get(index % 2).receive().message).isInstanceOf(SchemaChange.class);
            }
        }
        node.schemaRegister.catchUp();
        assertThat(((Rows) client.query("SELECT id FROM system_schema.tables WHERE keyspace_name = 'ks'")).getData())
                .hasSize(tableCount + 1);
    }

    /** Without one of these columns, version 3 of the Java driver logs an error for each table and drops its options. */
    @Test
    void tablesHaveTheOptionsThatOldJavaDriversRequire() throws IOException {
        assertThat(client.query("SELECT additional_write_policy, dclocal_read_repair_chance, read_repair,"
                        + " read_repair_chance FROM system_schema.tables"))
                .isInstanceOf(Rows.class);
    }
}
