package io.rondo.cql.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.term.FunctionFailureException;
import io.rondo.cql.testing.TestSession;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers of Cassandra 5.0.9 from which {@link DifferentialCheck} has seen Rondo differ. */
final class CassandraAnswersTest {
    private final TestSession session = new TestSession(
            "CREATE TABLE t (k int PRIMARY KEY, level smallint, big varint, coins int, slots list<int>, day date)");

    @BeforeEach
    void insertRow() {
        session.run("INSERT INTO t (k, slots) VALUES (1, [7])");
    }

    @Test
    void countOfAConstantIsNamedCount() {
        assertThat(session.runForColumnNames("SELECT count(1), count(k) FROM t"))
                .containsExactly("count", "system.count(k)");
    }

    @Test
    void termsTakeTheTypeOfTheirColumn() {
        session.run("UPDATE t SET level = 2 * 3 + 4, big = (varint)(int)-4 WHERE k = 1");

        assertThat(session.run("SELECT level, big FROM t")).containsExactly("10, -4");
    }

    @Test
    void chainOfTypeHintsIsLimited() {
        assertThatThrownBy(() -> session.run("SELECT " + "(int)".repeat(500) + "1 FROM t"))
                .hasMessageContaining("depth limit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"00000001ffffffff", "0000000100000000"})
    void boundInListMayContainNullOnlyInACondition(String listHex) {
        byte[] list = HexFormat.of().parseHex(listHex);

        assertThat(session.run("UPDATE t SET coins = 1 WHERE k = 1 IF coins IN ?", list))
                .containsExactly("true");
        session.assertInvalid("SELECT * FROM t WHERE k IN ?", "null", list);
    }

    @Test
    void unsetListIndexDeletesNothing() {
        session.run("DELETE slots[?] FROM t WHERE k = 1", Execution.UNSET);

        assertThat(session.run("SELECT slots FROM t")).containsExactly("[7]");
    }

    @Test
    void divisionByZeroIsAFunctionFailure() {
        assertThatThrownBy(() -> session.run("SELECT k / 0 FROM t")).isInstanceOf(FunctionFailureException.class);
    }

    @Test
    void conversionOfAnUntypedMarkerIsAmbiguous() {
        session.assertInvalid("UPDATE t SET day = to_date(?) WHERE k = 1", "ambiguous", new byte[8]);
    }
}
