package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.DrainRequest;
import io.rondo.server.backup.RestoreRequest;
import io.rondo.server.backup.RestoreService;
import io.rondo.server.backup.TimeShift;
import io.rondo.server.restore.ArchiveRestoreService;
import io.rondo.server.restore.JobRequest;
import io.rondo.server.restore.JobResult;
import io.rondo.server.restore.RowSelection;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore runs through the first node. The second learns of a schema only by asking for it. */
class RestoreServiceTest {
    private static final RestoreRequest ROWS =
            new RestoreRequest(WriteBlocks.encode(List.of(new Write.Put(Keys.allocate(1, 1), new byte[1]))));

    private TestCluster cluster;
    private BackupMetadata metadata;
    private RestoreService service;
    private RestoreService staleService;

    @BeforeEach
    void startCluster() throws Exception {
        try (TestCluster source = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
                RawClient client = RawClient.start(source.nodes.getFirst().address)) {
            client.createTestTable();
            metadata = new BackupMetadata(
                    8, 0, 0, source.nodes.getFirst().schemaRegister.getCached().bytes(), new byte[0]);
        }
        cluster = new TestCluster(2, TestCluster.DEFAULT_LIMITS);
        cluster.spreadsSchema = false;
        service = createService(cluster.nodes.getFirst());
        staleService = createService(cluster.nodes.getLast());
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    void abandonedRequestWritesNothingAfterTheRestore() throws IOException {
        service.startRestore(metadata);
        assertThat(staleService.writeRows(ROWS).isAccepted()).isTrue();
        finishRestore();
        AtomicInteger commandCount = new AtomicInteger();
        cluster.interceptor = (operation, _) -> {
            commandCount.incrementAndGet();
            operation.run();
        };

        assertThat(staleService.writeRows(ROWS).isAccepted()).isFalse();
        assertThat(service.writeRows(ROWS).isAccepted()).isFalse();
        assertThat(commandCount).hasValue(0);
    }

    @Test
    void clusterWithoutRestoreRefusesItsSteps() throws IOException {
        assertThat(service.writeRows(ROWS).isAccepted()).isFalse();
        try (RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            client.query("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy'}");
        }
        assertThat(service.writeRows(ROWS).isAccepted()).isFalse();
        assertThat(service.fenceWrites().isAccepted()).isFalse();
        assertThat(service.finishRestore().isAccepted()).isFalse();
        assertThat(cluster.nodes.getFirst().schemaRegister.getCached().version())
                .isOne();
    }

    @Test
    void clusterThatHasSteppedItsClockIsRefused() throws IOException {
        cluster.clockGaps = new ClockGaps(List.of(new ClockGaps.Gap(2, 10, 30, 1000)));

        assertThat(service.startRestore(metadata).message()).contains("'step-clock' has run");
        assertThat(cluster.nodes.getFirst().schemaRegister.getCached().version())
                .isZero();
    }

    /** W248: the node dies after its first write. */
    @Test
    void schemaNeverAppearsWithoutTheRoles() {
        MemoryRegister schema = new MemoryRegister(new AtomicReference<>(MemoryRegister.INITIAL));
        MemoryRegister roles = new MemoryRegister(new AtomicReference<>(MemoryRegister.INITIAL));
        schema.writeResultInterceptor = _ -> {
            throw new IllegalStateException("killed");
        };
        TestCluster.TestNode node = cluster.nodes.getFirst();
        RestoreService dyingService = new RestoreService(node, schema, roles, node, cluster.clock);

        assertThatIllegalStateException()
                .isThrownBy(() ->
                        dyingService.startRestore(new BackupMetadata(8, 0, 0, metadata.schema(), new byte[] {7})));

        roles.catchUp();
        assertThat(schema.getCached().version()).isOne();
        assertThat(roles.getCached().bytes()).containsExactly(7);
    }

    /** U258: the new cluster does not reach the version in which the source has added the constraint. */
    @Test
    void pendingValidationEndsInTheRestoredCluster() throws IOException {
        SchemaEditor editor = new SchemaEditor(
                metadata.decodeSchema(), "ks", cluster.nodes.getFirst().getReplication());
        editor.setFeatureLevel(cluster.nodes.getFirst().getFeatureLevel());
        editor.setValidation(new Constraint.Validation(100, new UUID(1, 1)));
        String statement = "ALTER TABLE ks.t ALTER v CHECK NOT NULL";
        Schema pending =
                editor.apply((SchemaStatement) StatementParser.parse(statement).statement());
        service.startRestore(new BackupMetadata(8, 0, 0, new SchemaCodec().encode(pending), new byte[0]));
        finishRestore();

        try (RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            assertThat(client.query(statement)).isInstanceOf(Result.class);
        }
        assertThat(new SchemaCodec()
                        .decode(cluster.nodes
                                .getFirst()
                                .schemaRegister
                                .getCached()
                                .bytes())
                        .findTable("ks", "t")
                        .constraints())
                .singleElement()
                .matches(Constraint::isValidated);
    }

    /** U293. The jobs wait for the archive's descriptor, which is a named pipe. */
    @Test
    void manyJobsDoNotCancelEachOther(@TempDir Path directory) throws Exception {
        Path descriptor = directory.resolve("descriptor");
        assertThat(new ProcessBuilder("mkfifo", descriptor.toString()).start().waitFor())
                .isZero();
        TestCluster.TestNode node = cluster.nodes.getFirst();
        ArchiveRestoreService jobs = new ArchiveRestoreService(node, node.schemaRegister, node, cluster.clock, null);
        Callable<Object> poll = () -> jobs.awaitJob(new JobRequest(
                UUID.randomUUID(),
                "file://" + directory,
                "",
                0,
                List.of(),
                new RowSelection(Set.of(), 0, List.of()),
                TimeShift.NONE,
                JobRequest.Mode.VERIFY,
                1));

        try (RandomAccessFile _ = new RandomAccessFile(descriptor.toFile(), "rw");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Object> result : executor.invokeAll(Collections.nCopies(100, poll))) {
                assertThat(result.get()).isInstanceOf(JobResult.class);
            }
        }
    }

    @Test
    void eachStepWaitsForThePreviousOne() throws IOException {
        service.startRestore(metadata);
        assertThat(service.drainRange(new DrainRequest(0)).isAccepted()).isFalse();
        assertThat(service.finishRestore().isAccepted()).isFalse();
        cluster.schemaCoverage = () -> false;
        assertThat(service.fenceWrites().isAccepted()).isFalse();
        cluster.schemaCoverage = () -> true;
        assertThat(service.fenceWrites().isAccepted()).isTrue();
        assertThat(staleService.drainRange(new DrainRequest(0)).isAccepted()).isTrue();
        cluster.interceptor = (_, callback) -> callback.onFailure(Failure.TIMEOUT);
        assertThatIOException().isThrownBy(() -> service.drainRange(new DrainRequest(1)));
    }

    @Test
    void statusesAreRefusedUntilTheRestoreHasFinished() throws IOException {
        String query = "SELECT status FROM system.transactions WHERE id = '1:" + Uuids.timeBased() + "'";
        try (RawClient client = RawClient.start(cluster.nodes.getLast().address)) {
            assertError(client.query(query), ErrorCode.INVALID, "may still be restored");
            service.startRestore(metadata);
            assertError(client.query(query), ErrorCode.INVALID, "restore is running");
            finishRestore();
            assertThat(client.query(query)).isInstanceOf(Rows.class);
        }
    }

    @Test
    void schemaChangesAreRefusedDuringTheRestore() throws IOException {
        service.startRestore(metadata);
        try (RawClient client = RawClient.start(cluster.nodes.getLast().address)) {
            for (String statement : List.of("TRUNCATE ks.t", "ALTER TABLE ks.t ADD added int", "DROP KEYSPACE ks")) {
                assertError(client.query(statement), ErrorCode.INVALID, "restore is running");
            }
        }
    }

    private void finishRestore() throws IOException {
        assertThat(service.fenceWrites().isAccepted()).isTrue();
        assertThat(service.finishRestore().isAccepted()).isTrue();
    }

    private RestoreService createService(TestCluster.TestNode node) {
        return new RestoreService(
                node,
                node.schemaRegister,
                new MemoryRegister(new AtomicReference<>(MemoryRegister.INITIAL)),
                node,
                cluster.clock);
    }
}
