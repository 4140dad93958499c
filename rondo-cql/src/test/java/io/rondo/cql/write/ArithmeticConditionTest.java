package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.TestSession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArithmeticConditionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        UPDATE t SET n = n - 30 WHERE k = 1 AND c = 1 | true  | 0.0
        UPDATE t SET n = n / 2 WHERE k = 1 AND c = 1  | false | 100.0
        UPDATE t SET n = 10 WHERE k = 1 AND c = 1     | false | 100.0
        DELETE FROM t WHERE k = 1                     | false | 100.0
        UPDATE t SET m = m + 1 WHERE k = 1 AND c = 1  | true  | 30.0
        UPDATE t SET n = 10 WHERE k = 1 AND c = 2     | true  | 30.0
        """)
    void conditionOfADebitTestsTheValueThatItSubtractsFrom(
            String earlierStatement, String isApplied, String expectedBalance) {
        TestSession session = new TestSession("CREATE TABLE t (k int, c int, n double, m int, PRIMARY KEY (k, c))");
        session.run("INSERT INTO t (k, c, n, m) VALUES (1, 1, 100, 0)");

        List<String> result = session.run("BEGIN BATCH USING REQUEST_ID now() " + earlierStatement
                + "; UPDATE t SET n = n - 70 WHERE k = 1 AND c = 1 IF n >= 70 AND m = 0 APPLY BATCH");

        assertThat(result.getFirst()).startsWith(isApplied);
        assertThat(session.run("SELECT n FROM t WHERE k = 1 AND c = 1")).containsExactly(expectedBalance);
    }

    @Test
    void failureNamesTheFirstDebitThatTheBalanceDoesNotCover() {
        TestSession session = new TestSession(
                "CREATE TABLE t (k int, c int, n int STATIC, PRIMARY KEY (k, c))",
                "CREATE TABLE u (k int PRIMARY KEY)");
        session.run("INSERT INTO t (k, n) VALUES (1, 100)");
        String debit = "UPDATE t SET n = n - 40 WHERE k = 1 IF n >= 40; ";

        assertThat(session.run("BEGIN BATCH USING REQUEST_ID now() " + debit.repeat(4)
                        + "DELETE FROM u WHERE k = 1 IF EXISTS APPLY BATCH"))
                .containsExactly("false, 2");
    }
}
