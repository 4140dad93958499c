package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.ring.FeatureLevel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which partitions a request with an ID belongs to, and which other requests equal it. */
final class RequestIdentityTest {
    private static final String OTHER_STATEMENT = "already used for a different statement";

    private final TestSession session = new TestSession(
            "CREATE TYPE item (kind int)",
            "CREATE TABLE t (k int PRIMARY KEY, v int, l list<text>, s set<int>, m map<int, int>, u frozen<item>)",
            "CREATE TABLE wide (k int, c int, v int, expiry timestamp, PRIMARY KEY (k, c))",
            "CREATE TABLE events (k timeuuid PRIMARY KEY, v int)");
    private final UUID id = session.createRequestId();

    @Test
    void partitionWithOnlyUnsetValuesHasTheStatus() {
        session.runWithPayload(
                "BEGIN BATCH UPDATE t SET v = 1 WHERE k = 1; UPDATE t SET v = ? WHERE k = 2; APPLY BATCH",
                id,
                Execution.UNSET);

        assertThat(getStatus(2)).isEqualTo("'APPLIED'");
    }

    @Test
    void partitionWithAnEmptySelectionHasTheStatus() {
        session.runWithPayload(
                "BEGIN TRANSACTION SELECT v FROM wide WHERE k = 2 AND c IN (); UPDATE t SET v = 1 WHERE k = 1; COMMIT TRANSACTION",
                id);

        assertThat(getStatus(2)).isEqualTo("'APPLIED'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"LET e = (SELECT v FROM events WHERE k = now())", "SELECT v FROM events WHERE k = now()"})
    void generatedKeyOfAReadIsRefused(String read) {
        assertThatThrownBy(() -> session.runWithPayload(
                        "BEGIN TRANSACTION " + read + "; UPDATE t SET v = 1 WHERE k = 1; COMMIT TRANSACTION", id))
                .hasMessageContaining("cannot generate its partition key");
    }

    @Test
    void orderOfABoundSetOrMapDoesNotMatter() {
        String insert = "INSERT INTO t (k, s, m) VALUES (1, ?, ?) IF NOT EXISTS";
        byte[] set = packInts(2, 4, 1, 4, 2);
        session.runWithPayload(insert, id, set, packInts(2, 4, 1, 4, 10, 4, 2, 4, 20));

        assertThat(session.runWithPayload(insert, id, packInts(2, 4, 2, 4, 1), packInts(2, 4, 2, 4, 20, 4, 1, 4, 10)))
                .containsExactly("true");
        assertThatThrownBy(() -> session.runWithPayload(insert, id, set, packInts(2, 4, 1, 4, 20, 4, 2, 4, 10)))
                .hasMessageContaining(OTHER_STATEMENT);
    }

    @Test
    void orderOfALiteralSetOrMapDoesNotMatter() {
        String insert = "INSERT INTO t (k, s, m) VALUES (1, %s, %s) IF NOT EXISTS";
        session.runWithPayload(insert.formatted("{1, 2}", "{1: 10, 2: 20}"), id);

        assertThat(session.runWithPayload(insert.formatted("{2, 1}", "{2: 20, 1: 10}"), id))
                .containsExactly("true");
    }

    @Test
    void addedNullFieldDoesNotMatter() {
        String insert = "INSERT INTO t (k, u) VALUES (1, ?) IF NOT EXISTS";
        session.runWithPayload(insert, id, packInts(4, 7));
        session.define("ALTER TYPE item ADD gems int");

        assertThat(session.runWithPayload(insert, id, packInts(4, 7, -1))).containsExactly("true");
        assertThatThrownBy(() -> session.runWithPayload(insert, id, packInts(4, 7, 4, 0)))
                .hasMessageContaining(OTHER_STATEMENT);
    }

    @Test
    void collisionOfTheLegacyHashRepeatsNoResult() {
        session.runWithPayload("UPDATE t SET l = ['a', 'b'] WHERE k = 1", id);

        assertThatThrownBy(() ->
                        session.runWithPayload("UPDATE t SET l = ['a], Literal[kind=STRING, text=b'] WHERE k = 1", id))
                .hasMessageContaining(OTHER_STATEMENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resendAcrossTheUpgradeAppliesOnce(boolean isFirstAttemptUpgraded) {
        String append = "UPDATE t SET l = l + ['a'] WHERE k = 1";
        session.setFeatureLevel(isFirstAttemptUpgraded ? FeatureLevel.LATEST : FeatureLevel.LEGACY);
        session.runWithPayload(append, id);
        session.setFeatureLevel(isFirstAttemptUpgraded ? FeatureLevel.LEGACY : FeatureLevel.LATEST);

        session.runWithPayload(append, id);

        assertThat(session.run("SELECT l FROM t")).containsExactly("['a']");
        assertThatThrownBy(() -> session.runWithPayload("DELETE FROM t WHERE k = 1", id))
                .hasMessageContaining(OTHER_STATEMENT);
    }

    @Test
    void resendOfAFilterOnTheTimeGetsTheFirstRows() {
        session.run("INSERT INTO wide (k, c, expiry) VALUES (1, 1, '2027-01-01T00:01:00Z')");
        String transaction =
                "BEGIN TRANSACTION SELECT c FROM wide WHERE k = 1 AND expiry > current_timestamp() ALLOW FILTERING;"
                        + " UPDATE t SET v = 1 WHERE k = 1; COMMIT TRANSACTION";
        assertThat(session.runWithPayload(transaction, id)).containsExactly("1");
        session.getDatabase().advanceSeconds(120);

        List<String> rows = session.runWithPayload(transaction, id);

        assertThat(rows).containsExactly("1");
    }

    private String getStatus(int key) {
        return session.run("SELECT transaction_status(%s) FROM t WHERE k = %d".formatted(id, key))
                .getFirst();
    }

    private static byte[] packInts(int... values) {
        ByteBuffer buffer = ByteBuffer.allocate(values.length * Integer.BYTES);
        buffer.asIntBuffer().put(values);
        return buffer.array();
    }
}
