package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The indexes and removals of a statement refer to the list before that statement. */
class ListOperationsTest {
    private static final String WHERE = " WHERE k = 1 AND c = 1";

    private final TestSession session = new TestSession(
            "CREATE TABLE t (k int, c int, s list<int> STATIC, l list<int>, v int, PRIMARY KEY (k, c))");

    @BeforeEach
    void insertRow() {
        session.run("INSERT INTO t (k, c, s, l) VALUES (1, 1, [10, 11, 12, 13], [10, 11, 12, 13])");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE l[0], l[1] FROM t                     | [12, 13]
            DELETE l[2], l[3] FROM t                     | [10, 11]
            DELETE l[1], l[3], l[0] FROM t               | [12]
            DELETE l[1], l[1] FROM t                     | [10, 12, 13]
            DELETE l, l[3] FROM t                        | null
            UPDATE t SET l[0] = null, l[1] = 5           | [5, 12, 13]
            UPDATE t SET l[0] = null, l[0] = 5           | [5, 11, 12, 13]
            UPDATE t SET l[0] = 5, l[0] = null           | [11, 12, 13]
            UPDATE t SET l = [4] + l, l[0] = 5           | [4, 5, 11, 12, 13]
            UPDATE t SET l = [4] + l, l[0] = null        | [4, 11, 12, 13]
            UPDATE t SET l = l - [10], l[3] = 5          | [11, 12, 5]
            UPDATE t SET l = l - [10], l[1] = null       | [12, 13]
            UPDATE t SET l = l + [10], l = l - [10]      | [11, 12, 13, 10]
            UPDATE t SET l = [13] + l, l = l - [13]      | [13, 10, 11, 12]
            UPDATE t SET l = l + [10, 5] - [10]          | [11, 12, 13, 5]
            UPDATE t SET l = l + [5], l = l - [5] + [6]  | [10, 11, 12, 13, 5, 6]
            """)
    void appliesOperationsWhileEarlierReleasesRun(String statement, String expected) {
        session.setSupportsRelease06(false);
        session.run(statement + WHERE);
        assertList(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"l[0] = 12, l = l - [12]", "l = l - [12], l[0] = 12"})
    void removalKeepsTheAssignedElement(String assignments) {
        String update = "UPDATE t SET " + assignments + WHERE;
        session.setSupportsRelease06(false);
        session.assertInvalid(update, "until every node runs release 0.6.0");
        session.setSupportsRelease06(true);
        session.run(update);
        assertList("[12, 11, 13]");
    }

    @Test
    void refusesTheIndexOfAnAppendedElement() {
        session.assertInvalid(
                "UPDATE t SET l = l + [5], l[4] = 6" + WHERE, "List index 4 out of bound, list has size 4");
    }

    @Test
    void ordersBoundIndexesOfEachColumn() {
        session.run(
                "DELETE l[?], s[?], l[?], s[?], l[?] FROM t WHERE k IN (1, 1) AND c IN (1, 1)",
                Values.ofInt(0),
                Values.ofInt(1),
                Execution.UNSET,
                Values.ofInt(2),
                Values.ofInt(3));
        assertThat(session.run("SELECT s, l FROM t")).containsExactly("[10, 13], [11, 12]");
    }

    @Test
    void referencesCanBeNullOrEqualARemovedValue() {
        session.run("INSERT INTO t (k, c, l, v) VALUES (2, 1, [12], 12)");
        session.run("""
                BEGIN TRANSACTION
                  LET absent = (SELECT v FROM t WHERE k = 3 AND c = 1);
                  LET other = (SELECT l, v FROM t WHERE k = 2 AND c = 1);
                  UPDATE t SET l[0] = absent.v, l[1] = other.v, l = l - other.l WHERE k = 1 AND c = 1;
                COMMIT TRANSACTION""");
        assertList("[12, 13]");
    }

    @Test
    void statementOfABatchSeesTheEarlierOnes() {
        session.run("""
                BEGIN BATCH
                  UPDATE t SET l[0] = null, l[3] = 5 WHERE k = 1 AND c = 1;
                  UPDATE t SET l[0] = 5, l = l - [5] WHERE k = 1 AND c = 1;
                APPLY BATCH""");
        assertList("[5, 12]");
    }

    private void assertList(String expected) {
        assertThat(session.run("SELECT l FROM t" + WHERE)).containsExactly(expected);
    }
}
