package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            USING TTL 30000 * 86400 SET coins = 1 | overflow
            SET items[50000 * 50000] = ('a', 1) | overflow
            SET expiry = (timestamp) 9223372036854775807 + 1d | overflow
            SET day = CAST((timestamp) 9223372036854775807 AS date) | out of range
            SET expiry = current_timestamp() + (duration) null | null value
            SET name = 'sir ' + (text) null | null value
            SET names = ['sir ' + (text) null] | null value
            """)
    void invalidArithmeticHasTheStatusNotAppliedOnEveryPartition(String clauses, String message) {
        session.define("ALTER TABLE t ADD (name text, names list<text>, expiry timestamp, day date)");
        UUID id = session.createRequestId();
        String batch =
                "BEGIN BATCH UPDATE t " + clauses + " WHERE k = 1; UPDATE t SET coins = 1 WHERE k = 2; APPLY BATCH";

        for (int key = 1; key <= 2; key++) {
            assertThatThrownBy(() -> session.runWithPayload(batch, id))
                    .isInstanceOf(CqlException.class)
                    .hasMessageContaining(message);
            assertThat(session.run("SELECT transaction_status(" + id + ") FROM t WHERE k = " + key))
                    .containsExactly("'NOT_APPLIED'");
        }
        assertThat(session.run("SELECT k FROM t")).isEmpty();
    }

    @Test
    void nullOperandOfAConcatenationIsAnError() {
        session.define("ALTER TABLE t ADD name text");
        String update = "UPDATE t SET name = (text) ? + (text) ? WHERE k = 1";
        session.run(update, Values.ofText("a"), Values.ofText("b"));

        session.assertInvalid(update, "null", Values.ofText("a"), null);

        assertThat(session.run("SELECT name, name + (text) null FROM t")).containsExactly("'ab', null");
    }

    private static String formatItems(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "('%s', %d.5)".formatted("x".repeat(85), index))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    @Test
    void zeroLengthTimestampInAFieldIsNull() {
        session.define("CREATE TYPE ban (expiry timestamp)");
        session.define("ALTER TABLE t ADD last_ban frozen<ban>");

        session.run("UPDATE t SET last_ban = ? WHERE k = 1", Values.ofInt(0));

        assertThat(session.run("SELECT last_ban FROM t")).containsExactly("{'expiry': null}");
    }

    @Test
    void valueLimitAppliesToEachElementOfACollectionThatIsNotFrozen() {
        session.define("ALTER TABLE t ADD (saves list<blob>, archive frozen<list<blob>>)");
        ListType type = new ListType(NativeType.BLOB, false);
        byte[] saves = type.pack(Collections.nCopies(5, new byte[1 << 20]));

        session.run("UPDATE t SET saves = ? WHERE k = 1", saves);

        assertThat(session.run("SELECT collection_count(saves) FROM t")).containsExactly("5");
        session.assertInvalid("UPDATE t SET archive = ? WHERE k = 1", "limit of 4194304", saves);
        session.assertInvalid("UPDATE t SET saves = ? WHERE k = 1", "limit of 4194304", type.pack(List.of(saves)));
    }
}
