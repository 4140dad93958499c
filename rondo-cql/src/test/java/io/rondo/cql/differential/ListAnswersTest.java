package io.rondo.cql.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers of Cassandra 5.0.9 to several operations on one list. Each sees the result of the previous one. */
class ListAnswersTest {
    private final TestSession session = new TestSession("CREATE TABLE t (k int PRIMARY KEY, l list<int>)");

    @BeforeEach
    void insertRow() {
        session.run("INSERT INTO t (k, l) VALUES (1, [10, 11, 12, 13])");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE l[0], l[1] FROM t                | [11, 13]
            DELETE l[1], l[0] FROM t                | [12, 13]
            DELETE l[1], l[1] FROM t                | [10, 13]
            UPDATE t SET l[0] = null, l[1] = 5      | [11, 5, 13]
            UPDATE t SET l = [4] + l, l[0] = 5      | [5, 10, 11, 12, 13]
            UPDATE t SET l = l + [5], l[4] = 6      | [10, 11, 12, 13, 6]
            UPDATE t SET l = l - [10], l[2] = 5     | [11, 12, 5]
            UPDATE t SET l = l + [10], l = l - [10] | [11, 12, 13]
            UPDATE t SET l[0] = 12, l = l - [12]    | [11, 13]
            """)
    void appliesOperationsInOrder(String statement, String expected) {
        session.run(statement + " WHERE k = 1");

        assertThat(session.run("SELECT l FROM t")).containsExactly(expected);
    }

    @Test
    void checksAnIndexAfterTheEarlierRemovals() {
        session.assertInvalid("DELETE l[2], l[3] FROM t WHERE k = 1", "List index 3 out of bound, list has size 3");
    }
}
