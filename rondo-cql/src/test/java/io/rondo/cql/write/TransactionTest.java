package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.Plan;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.Values;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TransactionTest {
    private static final String TRADE = """
            BEGIN BATCH USING REQUEST_ID now()
              DELETE FROM inventory WHERE player = 1 AND item = 7 IF kind = 'sword';
              INSERT INTO inventory (player, item, kind) VALUES (2, 7, 'sword') IF NOT EXISTS;
              UPDATE wallets SET coins = coins - %1$d WHERE player = 2 IF coins >= %1$d;
              UPDATE wallets SET coins = coins + %1$d WHERE player = 1 IF EXISTS;
            APPLY BATCH""";

    private final TestSession session = new TestSession(
            "CREATE TABLE wallets (player int PRIMARY KEY, coins int)",
            "CREATE TABLE inventory (player int, item int, kind text, PRIMARY KEY (player, item))");

    @BeforeEach
    void insertRows() {
        session.run("INSERT INTO wallets (player, coins) VALUES (1, 0)");
        session.run("INSERT INTO wallets (player, coins) VALUES (2, 100)");
        session.run("INSERT INTO inventory (player, item, kind) VALUES (1, 7, 'sword')");
    }

    @Test
    void tradeIsAtomicAcrossTables() {
        assertThat(session.runForColumnNames(TRADE.formatted(101))).containsExactly("[applied]", "[failed_statement]");
        assertThat(session.run(TRADE.formatted(101))).containsExactly("false, 2");
        assertThat(session.run("SELECT player FROM inventory")).containsExactly("1");
        assertThat(session.run(TRADE.formatted(60))).containsExactly("true");
        assertThat(session.run(TRADE.formatted(10))).containsExactly("false, 0");
        assertThat(getBalances()).containsExactly("60", "40");
        assertThat(session.run("SELECT player FROM inventory")).containsExactly("2");
    }

    @Test
    void arithmeticAccumulatesAndItsConditionSeesThat() {
        assertThat(session.run("""
                BEGIN BATCH USING REQUEST_ID now()
                  UPDATE wallets SET coins = coins - 30 - 10 WHERE player = 2;
                  UPDATE wallets SET coins = coins * 2 WHERE player = 2 IF coins = 60;
                APPLY BATCH""")).containsExactly("true");
        assertThat(getBalances()).containsExactly("0", "120");
    }

    @Test
    void arithmeticErrorAppliesNothing() {
        String batch =
                "BEGIN BATCH USING REQUEST_ID now() UPDATE wallets SET coins = 5 WHERE player = 1; %s; APPLY BATCH";
        session.assertInvalid(batch.formatted("UPDATE wallets SET coins += 2147483600 WHERE player = 2"), "overflow");
        session.assertInvalid(batch.formatted("UPDATE wallets SET coins = coins / 0 WHERE player = 2"), "zero");
        session.assertInvalid(batch.formatted("UPDATE wallets SET coins += 1 WHERE player = 3"), "null");
        session.assertInvalid("UPDATE wallets SET coins += 1 WHERE player = 1", "REQUEST_ID");
        assertThat(getBalances()).containsExactly("0", "100");
    }

    @Test
    void transactionReturnsInitialValuesWhetherOrNotItWrites() {
        Plan plan = session.prepare("""
                BEGIN TRANSACTION USING REQUEST_ID now()
                  LET item = (SELECT * FROM inventory WHERE player = ? AND item = 7);
                  LET buyer = (SELECT coins FROM wallets WHERE player = 2);
                  SELECT item.item, item.kind, buyer.coins;
                  IF item IS NOT NULL AND item.kind != 'axe' AND buyer.coins >= 60 THEN
                    DELETE FROM inventory WHERE player = 1 AND item = 7;
                    INSERT INTO inventory (player, item, kind) VALUES (2, 7, item.kind);
                    UPDATE wallets SET coins -= 60 WHERE player = 2;
                  END IF
                COMMIT TRANSACTION""");
        assertThat(plan.getPartitionKeyIndexes()).containsExactly(0);
        assertThat(plan.getResultColumns())
                .extracting(ColumnSpec::name)
                .containsExactly("[applied]", "item.item", "item.kind", "buyer.coins");
        assertThat(session.run(plan, Values.ofInt(1))).containsExactly("true, 7, 'sword', 100");
        assertThat(session.run(plan, Values.ofInt(1))).containsExactly("false, null, null, 40");
        assertThat(session.run("SELECT * FROM inventory")).containsExactly("2, 7, 'sword'");
        assertThat(getBalances()).containsExactly("0", "40");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "\"\" | \"\"",
                "SELECT buyer.coins; | , 100",
                "SELECT item, kind FROM inventory WHERE player = 1; | , 7, 'sword'",
                "SELECT item, kind FROM inventory WHERE player = 3; | , null, null"
            })
    void appliedColumnAgreesWithTheStatusAndTheData(String select, String expectedValues) {
        String transaction = """
                BEGIN TRANSACTION USING REQUEST_ID %s
                  LET buyer = (SELECT coins FROM wallets WHERE player = 2);
                  %s
                  IF buyer.coins >= %d THEN UPDATE wallets SET coins -= 60 WHERE player = 2; END IF
                COMMIT TRANSACTION""";
        for (boolean expected : List.of(false, true)) {
            UUID requestId = session.createRequestId();
            String cql = transaction.formatted(requestId, select, expected ? 60 : 5000);
            assertThat(session.run(cql)).containsExactly(expected + expectedValues);
            assertThat(session.run(cql)).as("the resend").containsExactly(expected + expectedValues);
            assertThat(session.runForColumnNames(cql)).startsWith("[applied]");
            assertThat(session.run("SELECT transaction_status(%s) FROM wallets WHERE player = 2".formatted(requestId)))
                    .containsExactly(expected ? "'APPLIED'" : "'NOT_APPLIED'");
            assertThat(getBalances()).containsExactly("0", expected ? "40" : "100");
        }
    }

    @Test
    void comparisonWithMissingValueIsFalse() {
        for (String condition :
                List.of("absent.coins != 5", "rich.coins != absent.coins", "rich IS NULL", "rich.coins < poor.coins")) {
            session.run("""
                    BEGIN TRANSACTION
                      LET poor = (SELECT coins FROM wallets WHERE player = 1);
                      LET rich = (SELECT coins FROM wallets WHERE player = 2);
                      LET absent = (SELECT coins FROM wallets WHERE player = 3);
                      IF %s THEN UPDATE wallets SET coins = rich.coins WHERE player = 1; END IF
                    COMMIT TRANSACTION""".formatted(condition));
        }
        assertThat(getBalances()).containsExactly("0", "100");
    }

    @Test
    void embeddedSelectReadsBeforeWrites() {
        assertThat(session.run("""
                BEGIN TRANSACTION
                  SELECT item, kind FROM inventory WHERE player = 1;
                  DELETE FROM inventory WHERE player = 1;
                COMMIT TRANSACTION""")).containsExactly("7, 'sword'");
        assertThat(session.run("SELECT * FROM inventory")).isEmpty();
    }

    @Test
    void selectOfSeveralPartitionsIsOneCommand() {
        session.getDatabase().getCommands().clear();
        assertThat(session.run("SELECT sum(coins) FROM wallets WHERE player IN (1, 2, 3)"))
                .containsExactly("100");
        assertThat(session.getDatabase().getCommands())
                .singleElement()
                .satisfies(command -> assertThat(command.getTokens()).hasSize(3));
        assertThat(session.getDatabase().getReadCount()).isZero();
    }

    private List<String> getBalances() {
        return session.run("SELECT coins FROM wallets WHERE player IN (1, 2)");
    }
}
