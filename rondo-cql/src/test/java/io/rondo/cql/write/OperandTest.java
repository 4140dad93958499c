package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.testing.KnownBug;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OperandTest {
    private final TestSession session =
            new TestSession("CREATE TABLE t (k int PRIMARY KEY, coins int, items list<frozen<tuple<text, decimal>>>)");

    @Test
    void nullOperandDeletesNoBalance() {
        session.run("UPDATE t SET coins = 100 WHERE k = 1");

        session.assertInvalid("UPDATE t SET coins = ? - ? WHERE k = 1", "null value", Values.ofInt(100), null);

        assertThat(session.run("SELECT coins FROM t")).containsExactly("100");
    }

    @Test
    void removalOfItemsWithSmallDecimalsIsWithinTheStepLimit() {
        session.run("UPDATE t SET items = " + formatItems(10_000) + " WHERE k = 1");

        session.run("UPDATE t SET items = items - " + formatItems(100) + " WHERE k = 1");

        assertThat(session.run("SELECT collection_count(items) FROM t")).containsExactly("9900");
    }

    @Test
    void overflowOfATtlHasTheStatusNotApplied() {
        UUID id = session.createRequestId();
        assertThatThrownBy(
                        () -> session.runWithPayload("UPDATE t USING TTL 30000 * 86400 SET coins = 1 WHERE k = 1", id))
                .isInstanceOf(CqlException.class);

        String status = session.run("SELECT transaction_status(" + id + ") FROM t WHERE k = 1")
                .getFirst();

        KnownBug.expectFailure("W25", () -> assertThat(status).isEqualTo("'NOT_APPLIED'"));
    }

    @Test
    void nullOperandOfAConcatenationIsAnError() {
        session.define("ALTER TABLE t ADD name text");
        String update = "UPDATE t SET name = (text) ? + (text) ? WHERE k = 1";
        session.run(update, Values.ofText("a"), Values.ofText("b"));

        KnownBug.expectFailure("W25", () -> session.assertInvalid(update, "null", Values.ofText("a"), null));
    }

    private static String formatItems(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "('%s', %d.5)".formatted("x".repeat(85), index))
                .collect(Collectors.joining(", ", "[", "]"));
    }
}
