package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.testing.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a write without a request ID, with the timestamps that each stock driver gives them. */
class ResentWriteTest {
    private static final String JAVA = "Apache Cassandra Java Driver";
    private static final String NODE = "Apache Cassandra Node.js Driver";
    private static final String SET_A = "UPDATE ks.t SET v = 'a' WHERE k = 1";
    private static final String SET_B = "UPDATE ks.t SET v = 'b' WHERE k = 1";

    static final List<String> PLAIN_WRITES = List.of(
            SET_A,
            "DELETE FROM ks.t WHERE k = 1",
            "DELETE v FROM ks.t WHERE k = 1",
            "BEGIN BATCH INSERT INTO ks.t (k) VALUES (2); " + SET_A + "; APPLY BATCH");

    private TestCluster cluster;
    private RawClient healthy;
    private RawClient stalled;

    @AfterEach
    void closeCluster() throws Exception {
        healthy.close();
        stalled.close();
        cluster.close();
    }

    @ParameterizedTest
    @FieldSource("PLAIN_WRITES")
    void lateCopyWithTheSameTimestampUndoesNothing(String statement) throws IOException {
        connectDriver(NODE);
        applyWrite(statement, 10);
        assertThat(send(stalled, statement, 10)).as("a copy on unchanged rows").isInstanceOf(Result.class);
        applyWrite(SET_B, 20);

        assertThat(send(stalled, statement, 10)).isInstanceOf(WriteTimeout.class);
        assertThat(readValues()).containsExactly("b");
    }

    @ParameterizedTest
    @FieldSource("PLAIN_WRITES")
    void lateCopiesWithLowerTimestampsUndoNothing(String statement) throws IOException {
        connectDriver(JAVA);
        applyWrite(statement, 12);
        applyWrite(SET_B, 20);

        assertThat(send(stalled, statement, 10)).isInstanceOf(Unavailable.class);
        assertThat(send(stalled, statement, 11)).isInstanceOf(Unavailable.class);
        assertThat(readValues()).containsExactly("b");
    }

    @Test
    void lateCopyUndoesNothingAfterNodeJsHasPreparedItsResendAgain() throws IOException {
        connectDriver(NODE);
        assertThat(healthy.call(createBatch(12_000_010))).isInstanceOf(Result.class);
        applyWrite(SET_B, 12_000_020);

        stalled.call(createBatch(10));

        assertThat(readValues()).containsExactly("b");
    }

    @Test
    void lateCopyRevivesNoDeletedRow() throws IOException {
        connectDriver(NODE);
        applyWrite(SET_A, 10);
        applyWrite("DELETE FROM ks.t WHERE k = 1", 20);

        send(stalled, SET_A, 10);

        assertThat(readValues()).isEmpty();
    }

    @Test
    void lateCopyOfAFailedConditionDoesNotApply() throws IOException {
        connectDriver(JAVA);
        applyWrite(SET_A + " IF v = 'b'", 11);
        applyWrite(SET_B, 20);

        send(stalled, SET_A + " IF v = 'b'", 10);

        assertThat(readValues()).containsExactly("b");
    }

    @Test
    void copyOfAWinningConditionIsNotReportedAsFailed() throws IOException {
        connectDriver(NODE);
        applyWrite(SET_A + " IF v = null", 10);

        assertThat(send(stalled, SET_A + " IF v = null", 10)).isInstanceOf(WriteTimeout.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE ks.t SET l = l + [3] WHERE k = 1",
                "DELETE l[0] FROM ks.t WHERE k = 1",
                "BEGIN TRANSACTION SELECT v FROM ks.t WHERE k = 1; " + SET_B + "; COMMIT TRANSACTION",
                "BEGIN TRANSACTION LET a = (SELECT v FROM ks.t WHERE k = 1); UPDATE ks.t SET v = a.v WHERE k = 2; "
                        + SET_B + "; COMMIT TRANSACTION"
            })
    void copyThatDependsOnStoredValuesDoesNotRunAgain(String statement) throws IOException {
        connectDriver(NODE);
        healthy.query("ALTER TABLE ks.t ADD l list<int>");
        applyWrite("INSERT INTO ks.t (k, v, l) VALUES (1, 'a', [1, 2])", 5);
        applyWrite(statement, 10);

        assertThat(send(stalled, statement, 10)).isInstanceOf(WriteTimeout.class);
    }

    @Test
    void clockOfAnotherClientRefusesNothing() throws IOException {
        connectDriver(JAVA);
        applyWrite(SET_A, Long.MAX_VALUE - 1);
        applyWrite(SET_B, Long.MAX_VALUE);

        try (RawClient other = openConnection(JAVA, "other")) {
            assertThat(send(other, SET_A, 1)).isInstanceOf(Result.class);
        }
        assertThat(readValues()).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void timestampsThatDoNotAdvanceAreRefusedAtMostOnce(int step) throws IOException {
        connectDriver(JAVA);
        int refusalCount = 0;
        for (int index = 0; index < 20; index++) {
            if (send(healthy, index % 2 == 0 ? SET_A : SET_B, 1000 + (long) step * index) instanceof Result) {
                assertThat(readValues()).containsExactly(index % 2 == 0 ? "a" : "b");
            } else {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isEqualTo(step == 0 ? 0 : 1);
    }

    @Test
    void copyWithAHigherTimestampUndoesNothing() throws IOException {
        connectDriver(JAVA);
        applyWrite(SET_A, 10);
        applyWrite(SET_B, 20);

        send(stalled, SET_A, 11);

        List<String> values = readValues();
        KnownBug.expectFailure("W2", () -> assertThat(values).containsExactly("b"));
    }

    @Test
    void equalWriteInBetweenHidesNoCopyOfNodeJs() throws IOException {
        connectDriver(NODE);
        applyWrite(SET_A, 10);
        applyWrite(SET_A, 15);
        applyWrite(SET_B, 20);

        assertThat(send(stalled, SET_A, 10)).isInstanceOf(WriteTimeout.class);
        assertThat(readValues()).containsExactly("b");
    }

    private static Batch createBatch(long timestamp) {
        return new Batch(
                (byte) 0,
                List.of(SET_A),
                List.of(List.of()),
                ConsistencyLevel.ONE,
                ConsistencyLevel.SERIAL,
                timestamp,
                null,
                QueryOptions.NO_NOW_IN_SECONDS);
    }

    private void connectDriver(String driverName) throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        healthy = openConnection(driverName, "client");
        stalled = openConnection(driverName, "client");
        healthy.createTestTable();
    }

    private RawClient openConnection(String driverName, String clientId) throws IOException {
        RawClient client = new RawClient(cluster.nodes.getFirst().address);
        client.call(new Startup(Map.of("DRIVER_NAME", driverName, "CLIENT_ID", clientId)));
        return client;
    }

    private void applyWrite(String statement, long timestamp) throws IOException {
        assertThat(send(healthy, statement, timestamp)).isInstanceOf(Result.class);
    }

    private static Message send(RawClient client, String statement, long timestamp) throws IOException {
        return client.call(new Query(
                statement,
                new QueryOptions(
                        ConsistencyLevel.ONE,
                        List.of(),
                        Map.of(),
                        false,
                        -1,
                        null,
                        ConsistencyLevel.SERIAL,
                        timestamp,
                        null,
                        QueryOptions.NO_NOW_IN_SECONDS)));
    }

    private List<String> readValues() throws IOException {
        return ((Rows) healthy.query("SELECT v FROM ks.t WHERE k = 1"))
                .getData().stream()
                        .map(row -> UTF_8.decode(row.getFirst()).toString())
                        .toList();
    }
}
