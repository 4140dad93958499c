package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which state the operands of a statement read, and what its cells keep of that state. */
final class EvaluationOrderTest {
    private static final String KEEP_TTL =
            "UPDATE slots USING TTL ttl(stored) SET stored = 'axe' WHERE player = 1 AND slot = 7";

    private final TestSession session = new TestSession(
            "CREATE TABLE activity (player int PRIMARY KEY, action text)",
            "CREATE TABLE slots (player int, slot int, equipped text STATIC, stored text, quantity int, PRIMARY KEY (player, slot))");

    @BeforeEach
    void insertRow() {
        write(
                "INSERT INTO slots (player, slot, equipped, stored, quantity) VALUES (1, 7, 'shield', 'sword', 3) USING TTL 600");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SET equipped = stored, quantity = 4 WHERE player = 1 AND slot = oldest.slot | 'sword', 'sword', 4
            SET equipped = stored WHERE player = 1 AND slot = oldest.slot | 'sword', 'sword', 3
            SET equipped = CAST(player AS text), quantity = 4 WHERE player = 1 AND slot = oldest.slot | '1', 'sword', 4
            USING TTL ttl(stored) SET equipped = 'bow', quantity = 4 WHERE player = 1 AND slot = oldest.slot | 'bow', 'sword', 4
            SET equipped = stored, stored = equipped WHERE player = 1 AND slot = 7 | 'sword', 'shield', 3
            SET equipped = 'bow', stored = equipped WHERE player = 1 AND slot IN (6, 7) | 'bow', 'shield', 3
            """)
    void statementReadsOneStateOrWaitsForTheUpgrade(String clauses, String expectedRow) {
        String transaction = createTransaction("UPDATE slots " + clauses);
        session.setFeatureLevel(FeatureLevel.PREVIOUS);
        assertThatThrownBy(() -> write(transaction)).hasMessageContaining("requires release 0.8.0");

        session.setFeatureLevel(FeatureLevel.LATEST);
        write(transaction);
        assertThat(selectSlot("equipped, stored, quantity")).isEqualTo(expectedRow);
    }

    @Test
    void independentStaticAndRegularColumnsNeedNoUpgrade() {
        session.setFeatureLevel(FeatureLevel.PREVIOUS);
        write(
                createTransaction(
                        "UPDATE slots SET equipped = equipped + '!', stored = stored + '?' WHERE player = 1 AND slot = oldest.slot"));
        assertThat(selectSlot("equipped, stored, quantity")).isEqualTo("'shield!', 'sword?', 3");
    }

    @Test
    void staticInsertWithAnExpressionLeavesNoRowMarker() {
        write("INSERT INTO slots (player, equipped) VALUES (2, coalesce(equipped, 'bow'))");
        write("DELETE equipped FROM slots WHERE player = 2");
        assertThat(session.run("SELECT * FROM slots WHERE player = 2")).isEmpty();
    }

    @Test
    void absentLetRowHasNoKeyBesideAStaticRow() {
        assertThat(
                        write(
                                "BEGIN TRANSACTION LET r = (SELECT * FROM slots WHERE player = 1 AND slot = 8); SELECT r.player; COMMIT TRANSACTION"))
                .containsExactly("null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            equipped = stored | stored = 'sword' | true
            equipped = stored | stored = 'axe' | false
            equipped = stored, quantity = quantity + 1 | stored = 'sword' AND quantity = 5 | true
            equipped = CAST(quantity - 1 AS text) | quantity = 5 | true
            """)
    void batchConditionShowsEarlierStatementsOnlyForArithmetic(
            String assignments, String condition, boolean isApplied) {
        assertThat(write("""
                                BEGIN BATCH
                                  UPDATE slots SET stored = 'axe', quantity = 5 WHERE player = 1 AND slot = 7;
                                  UPDATE slots SET %s WHERE player = 1 AND slot = 7 IF %s;
                                APPLY BATCH""".formatted(assignments, condition)).getFirst()).startsWith(String.valueOf(isApplied));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "m = m + {%1$s}, m[%2$s] = m[%2$s] + 10",
                "m[1] = m[1] - 10, m = m + {%2$s: m[%2$s] + 10}",
                "m = m + {%1$s} + {%2$s: m[%2$s] + 10}",
                "m = m + {%1$s, %2$s: m[%2$s] + 10}",
                "m = {%1$s, %2$s: m[%2$s] + 10}",
                "nested[0] = {%1$s, %2$s: m[%2$s] + 10}",
                "nested = {0: {%1$s, %2$s: m[%2$s] + 10}}"
            })
    void mapLiteralCannotComputeAnElementTwice(String assignments) {
        session.define(
                "CREATE TABLE purses (k int PRIMARY KEY, m map<int, int>, nested map<int, frozen<map<int, int>>>)");
        write("INSERT INTO purses (k, m) VALUES (1, {1: 100, 2: 100})");
        String transfer = "UPDATE purses SET " + assignments + " WHERE k = 1";
        for (String sameKey : List.of("1", "k")) {
            assertThatThrownBy(() -> write(transfer.formatted("1: m[1] - 10", sameKey)))
                    .hasMessageContaining("same element twice");
        }
        write(transfer.formatted("1: m[1] - 10", "2"));
        assertThat(session.run("SELECT m, nested FROM purses").getFirst()).contains("{'1': 90, '2': 110}");
    }

    @Test
    void keptTtlHasANewWriteTimeAndTheOldExpiryTime() {
        long firstMicros = Long.parseLong(selectSlot("writetime(stored)"));
        session.getDatabase().advanceMicros(300_000);
        String compareAndSet = KEEP_TTL + " IF writetime(stored) = " + firstMicros;
        assertThat(write(compareAndSet)).containsExactly("true");
        assertThat(write(compareAndSet).getFirst()).startsWith("false");

        session.getDatabase()
                .advanceMicros(firstMicros + 599_999_999 - session.getDatabase().getClusterMicros());
        assertThat(selectSlot("stored, ttl(stored)")).isEqualTo("'axe', 1");
        session.getDatabase().advanceMicros(1);
        assertThat(session.run("SELECT * FROM slots")).isEmpty();
    }

    @Test
    void keptTtlDoesNotGrowAfterAClockGap() {
        session.getDatabase().advanceMicros(300_000);
        session.getDatabase().addGap(Long.MIN_VALUE, 3600);
        write(KEEP_TTL);
        assertThat(selectSlot("ttl(stored)")).isEqualTo("600");
    }

    /** A write long after the announcement of a gap adds its length to the TTL. */
    @Test
    void keptTtlIncludesAnAnnouncedGapOnlyOnce() {
        session.getDatabase()
                .appendGap(ClockGaps.Gap.createAnnouncement(
                        1, session.getDatabase().getClusterMicros(), 10_000_000));
        session.getDatabase().advanceSeconds(20);
        for (int count = 0; count < 3; count++) {
            write(KEEP_TTL);
            assertThat(selectSlot("ttl(stored)")).isEqualTo("590");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE slots USING TTL ttl(stored) + 60 SET stored = 'axe' WHERE player = 1 AND slot = 7",
                "UPDATE slots SET quantity = -quantity WHERE player = 1 AND slot = 7",
                "INSERT INTO slots (player, slot) VALUES (1, oldest.slot + 1)",
                "DELETE FROM slots WHERE player = 1 AND slot < oldest.slot + 1"
            })
    void arithmeticInAnyPartOfAWriteNeedsARequestId(String statement) {
        session.assertInvalid(createTransaction(statement), "requires USING REQUEST_ID");
        write(createTransaction(statement));
    }

    private static String createTransaction(String statement) {
        return """
                BEGIN TRANSACTION
                  LET oldest = (SELECT slot FROM slots WHERE player = 1 LIMIT 1);
                  UPDATE activity SET action = 'equip' WHERE player = 1;
                  %s;
                COMMIT TRANSACTION""".formatted(statement);
    }

    private List<String> write(String cql) {
        return session.runWithPayload(cql, session.createRequestId());
    }

    private String selectSlot(String selectors) {
        return session.run("SELECT " + selectors + " FROM slots WHERE player = 1 AND slot = 7")
                .getFirst();
    }
}
