package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend that cannot get its first result gets its status, and never runs again. */
class ResendStatusTest {
    private TestCluster cluster;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        client = RawClient.start(cluster.nodes.getFirst().address);
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 23})
    void resendAfterTheEvictionOfItsDefinitionAppliesNothing(int clockLeadHours) throws IOException {
        createTable();
        List<String> requests = List.of(
                "INSERT INTO ks.w (a, b, v) VALUES (1, 2, 3)",
                "INSERT INTO ks.w JSON '{\"v\": 3, \"b\": 2, \"A\": 4}'",
                "UPDATE ks.w SET v = 3 WHERE a IN (6, 5) AND b = 2",
                "BEGIN BATCH DELETE FROM ks.t WHERE k IN (); UPDATE ks.w SET v = 3 WHERE a = 7 AND b = 2; APPLY BATCH",
                "BEGIN TRANSACTION LET r = (SELECT v FROM ks.w WHERE a = 8 AND b = 2); SELECT r.v;"
                        + " UPDATE ks.w SET v = 3 WHERE a = 9 AND b = 2; COMMIT TRANSACTION");
        UUID id = Uuids.startOf(System.currentTimeMillis() + TimeUnit.HOURS.toMillis(clockLeadHours));
        for (String request : requests) {
            assertThat(client.query(request, id)).isInstanceOf(Result.class);
        }

        runStatements("DROP TABLE ks.w");
        evictDefinitions();
        runStatements("CREATE TABLE ks.w (a int, b int, v int, PRIMARY KEY (b, a))");

        for (String request : requests) {
            assertThat(client.query(request, id)).isInstanceOf(Result.class);
        }
        assertThat(countRows()).isZero();
        assertThat(client.query(requests.getFirst(), Uuids.timeBased())).isInstanceOf(Result.class);
        assertThat(countRows()).isOne();
    }

    @Test
    void resendThatNoDefinitionCanPlanGetsItsStatus() throws IOException {
        createTable();
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            String update = "UPDATE ks.w USING REQUEST_ID :id SET v = :v WHERE a = :a AND b = 1 IF v = 9";
            List<Statement<?>> requests = List.of(
                    session.prepare(update).bind(Uuids.timeBased(), 2, 3),
                    SimpleStatement.newInstance(update, Map.of("a", 4, "v", 2, "id", Uuids.timeBased())),
                    BatchStatement.newInstance(
                            BatchType.LOGGED,
                            SimpleStatement.newInstance("DELETE v FROM ks.w WHERE b = ? AND a = ?", 1, 5),
                            session.prepare(update).bind(Uuids.timeBased(), 2, 6)));
            requests.forEach(session::execute);

            runStatements("ALTER TABLE ks.w DROP v");
            evictDefinitions();

            assertThat(requests)
                    .allSatisfy(request -> assertThatThrownBy(() -> session.execute(request))
                            .hasMessageContaining("has the status NOT_APPLIED")
                            .hasMessageContaining("Undefined column name v"));
        }
    }

    @Test
    void idUpToTheCutoffKeepsItsOutcomeAndOtherwiseNeverRuns() throws IOException {
        createTable();
        String insert = "INSERT INTO ks.w (a, b) VALUES (%d, 1)";
        UUID id = Uuids.startOf(System.currentTimeMillis() - 2000);
        client.query(insert.formatted(1), id);

        cluster.idCutoffMillis = System.currentTimeMillis() - 1000;

        String status = "SELECT transaction_status(" + id + ") FROM ks.w WHERE a = ";
        assertThat(client.query(insert.formatted(1), id)).isInstanceOf(Result.class);
        assertThat(UTF_8.decode(((Rows) client.query(status + 1))
                                .getData()
                                .element()
                                .getFirst())
                        .toString())
                .isEqualTo("APPLIED");
        assertError(client.query(insert.formatted(2), id), ErrorCode.INVALID, "outcome is unknown");
        assertError(client.query(status + 2), ErrorCode.INVALID, "outcome is unknown");
        assertThat(countRows()).isOne();
        assertThat(client.query(insert.formatted(2), Uuids.timeBased())).isInstanceOf(Result.class);
    }

    @Test
    void laterStartOfANodeDoesNotMoveTheRecordedCutoff() throws IOException {
        long nowMillis = System.currentTimeMillis();
        cluster.idCutoffMillis = nowMillis - 2000;
        createTable();

        cluster.idCutoffMillis = nowMillis;

        String insert = "INSERT INTO ks.w (a, b) VALUES (1, 1)";
        assertError(client.query(insert, Uuids.startOf(nowMillis - 3000)), ErrorCode.INVALID, "outcome is unknown");
        assertThat(client.query(insert, Uuids.startOf(nowMillis - 1000))).isInstanceOf(Result.class);
    }

    private void createTable() throws IOException {
        client.createTestTable();
        runStatements("CREATE TABLE ks.w (a int, b int, v int, PRIMARY KEY (a, b))");
    }

    private void evictDefinitions() throws IOException {
        String columns =
                IntStream.range(0, 1000).mapToObj(", c%040d int"::formatted).collect(Collectors.joining());
        for (int index = 0; index < 5; index++) {
            runStatements("CREATE TABLE ks.wide (k int PRIMARY KEY" + columns + ")", "DROP TABLE ks.wide");
        }
    }

    private void runStatements(String... statements) throws IOException {
        for (String statement : statements) {
            assertThat(client.query(statement)).isInstanceOf(Result.class);
        }
    }

    private int countRows() throws IOException {
        return ((Rows) client.query("SELECT * FROM ks.w")).getData().size();
    }
}
