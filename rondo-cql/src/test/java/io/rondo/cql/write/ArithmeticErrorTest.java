package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.testing.TestSession;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArithmeticErrorTest {
    private final TestSession session =
            new TestSession("CREATE TABLE t (k int PRIMARY KEY, n int, b bigint, f float, l list<int>)");

    @BeforeEach
    void insertRow() {
        session.run("INSERT INTO t (k, n, b, f) VALUES (1, 100, 100, 100)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET n = n - 50000 * 50000 WHERE k = 1 IF n >= 50000 * 50000",
                "UPDATE t SET n = 0 WHERE k = 1 IF n >= 50000 * 50000",
                "UPDATE t SET b = b - 1000 * 10000000000000000 WHERE k = 1",
                "UPDATE t SET n = -(-2147483648) WHERE k = 1",
                "UPDATE t SET n = -2147483648 / -1 WHERE k = 1",
                "UPDATE t SET f = f / (1e30 * 1e30) WHERE k = 1",
                "UPDATE t SET n = n - CAST(4294967297 AS int) WHERE k = 1",
                "UPDATE t SET b = CAST((double) 1e19 AS bigint) WHERE k = 1",
                "UPDATE t SET f = CAST((double) 1e100 AS float) WHERE k = 1",
                "UPDATE t USING TTL 65536 * 65536 SET n = 0 WHERE k = 1",
                "INSERT INTO t (k, l) VALUES (1, [2147483647 + 1])",
                "DELETE FROM t WHERE k = 65536 * 65536 + 1",
                "UPDATE t SET n = n + 1 / 0 WHERE k = 1",
                "UPDATE t SET n = 0 WHERE k = 1 IF n > 1 % 0"
            })
    void overflowOrDivisionByZeroIsNotAppliedOnAnyPartition(String statement) {
        assertNotApplied("BEGIN BATCH " + statement + "; UPDATE t SET n = 5 WHERE k = 2 APPLY BATCH", "overflows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n += :x WHERE k = 1", "n -= 2 * :x WHERE k = 1", "n = 0 WHERE k = 1 IF n >= -:x"})
    void unsetOperandIsNotAppliedOnAnyPartition(String clauses) {
        assertNotApplied(
                "BEGIN BATCH UPDATE t SET " + clauses + "; UPDATE t SET n = 5 WHERE k = 2 APPLY BATCH",
                "unset value",
                Execution.UNSET);
    }

    @Test
    void overflowInTheConditionOfATransactionIsNotApplied() {
        assertNotApplied(
                "BEGIN TRANSACTION LET a = (SELECT n FROM t WHERE k = 1); IF a.n >= 50000 * 50000 THEN "
                        + "UPDATE t SET n = 5 WHERE k = 2; END IF COMMIT TRANSACTION",
                "overflows");
    }

    @Test
    void overflowWithoutARequestIdSubmitsNoCommand() {
        session.getDatabase().getCommands().clear();
        session.assertInvalid("UPDATE t SET n = 2147483647 + 1 WHERE k = 1", "overflows");
        assertThat(session.getDatabase().getCommands()).isEmpty();
    }

    @Test
    void valuesAtTheBoundsOfATypeAreWritten() {
        session.run(
                "UPDATE t SET n = CAST(-2147483648.9 AS int), b = 9223372036854775806 + 1, f = -1.0 * Infinity WHERE k = 1");
        assertThat(session.run("SELECT n, b FROM t WHERE k = 1 AND f < -1e38 ALLOW FILTERING"))
                .containsExactly("-2147483648, 9223372036854775807");
    }

    @Test
    void selectorsWrapAroundAsInCassandra() {
        assertThat(session.run("SELECT n * 2147483647 FROM t")).containsExactly("-100");
    }

    private void assertNotApplied(String cql, String messagePart, byte[]... values) {
        List<String> expectedRows = session.run("SELECT * FROM t");
        UUID id = session.createRequestId();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> session.runWithPayload(cql, id, values)).hasMessageContaining(messagePart);
        }
        assertThat(session.run("SELECT * FROM t")).isEqualTo(expectedRows);
        for (int key = 1; key <= 2; key++) {
            assertThat(session.run("SELECT transaction_status(" + id + ") FROM t WHERE k = " + key))
                    .containsExactly("'NOT_APPLIED'");
        }
    }
}
