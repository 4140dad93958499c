package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.schema.Table;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.ring.FeatureLevel;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ConstraintTest {
    private static final String NEGATIVE =
            "violates the constraint CHECK coins >= 0 of column coins in table ks.wallets";
    private final TestSession session = new TestSession(
            "CREATE TABLE wallets (player int PRIMARY KEY, coins int CHECK coins >= 0, note text)",
            "CREATE TABLE log (player int PRIMARY KEY, amount int)");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO wallets (player, coins) VALUES (1, -1) USING REQUEST_ID %s",
                "INSERT INTO wallets JSON '{\"player\": 1, \"coins\": -1}' USING REQUEST_ID %s",
                "UPDATE wallets USING REQUEST_ID %s SET coins = -1, note = 'a' WHERE player IN (1, 2)",
                "UPDATE wallets USING REQUEST_ID %s SET coins -= 778 WHERE player = 1 IF EXISTS",
                "BEGIN BATCH USING REQUEST_ID %s DELETE FROM log WHERE player = 3; UPDATE wallets SET coins = coins * -1 WHERE player = 1; APPLY BATCH",
                "BEGIN TRANSACTION USING REQUEST_ID %s LET l = (SELECT amount FROM log WHERE player = 3); UPDATE wallets SET coins = l.amount WHERE player = 1; DELETE FROM log WHERE player = 3; COMMIT TRANSACTION"
            })
    void violationAppliesNothingAndIsFinal(String template) {
        session.run("INSERT INTO wallets (player, coins) VALUES (1, 777)");
        session.run("INSERT INTO log (player, amount) VALUES (3, -5)");
        UUID id = session.createRequestId();
        assertThatThrownBy(() -> session.run(template.formatted(id)))
                .hasMessage("The write " + NEGATIVE + "; nothing was applied");
        session.define("ALTER TABLE wallets ALTER coins DROP CHECK");
        session.assertInvalid(template.formatted(id), NEGATIVE);
        assertThat(session.run("SELECT transaction_status(%s) FROM wallets WHERE player = 1".formatted(id)))
                .containsExactly("'NOT_APPLIED'");
        assertThat(session.run("SELECT * FROM wallets")).containsExactly("1, 777, null");
        assertThat(session.run("SELECT * FROM log")).containsExactly("3, -5");
        session.run(template.formatted(session.createRequestId()));
        assertThat(session.run("SELECT coins FROM wallets WHERE player = 1").getFirst())
                .startsWith("-");
    }

    @Test
    void onlyTheFinalRowOfAnAppliedRequestIsTested() {
        session.run("INSERT INTO wallets (player, coins) VALUES (1, 5)");
        session.runWithPayload(
                "BEGIN BATCH UPDATE wallets SET coins -= 9 WHERE player = 1; UPDATE wallets SET coins += 4 WHERE player = 1; APPLY BATCH",
                session.createRequestId());
        assertThat(session.run("UPDATE wallets SET coins = -1 WHERE player = 1 IF coins = 9"))
                .containsExactly("false, 0");
        session.run("DELETE coins FROM wallets WHERE player = 1");
        assertThat(session.run("SELECT coins FROM wallets")).containsExactly("null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
   int CHECK v > 1 AND v <= 5 AND v != 3; 5; 3
   int CHECK (v > 1 AND (v < 5)); 2; 1
   decimal CHECK v = 1.5; 1.50; 1.51
   double CHECK v >= 0 AND v < Infinity; 0.5; NaN
   date CHECK v > '1900-01-01'; '1976-12-06'; '1899-08-06'
   text CHECK LENGTH() <= 2; 'éé'; 'abc'
   text CHECK OCTET_LENGTH(v) <= 2; 'é'; 'éé'
   blob CHECK LENGTH() > 0 AND v != 0x00; 0x01; 0x
   text CHECK JSON(); '{"a": [5]}'; '{"a": 5'
   text CHECK JSON; '1'; ''
   text CHECK JSON(); '"a"'; '"a'
   text CHECK REGEXP() = '[a-z'']{3,5}'; 'it''s'; 'abcdef'
   text CHECK REGEXP() != '(a+)+'; 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab'; 'aa'
   int NOT NULL CHECK v > 0; 1; null
   frozen<set<int>> CHECK v IS NOT NULL; {}; null
   """)
    void ruleHoldsAfterEncodingAndDescription(String definition, String accepted, String refused) {
        session.define("CREATE TABLE t (k int PRIMARY KEY, v %s)".formatted(definition));
        session.run("INSERT INTO t (k, v) VALUES (1, %s)".formatted(accepted));
        session.assertInvalid(
                "INSERT INTO t (k, v) VALUES (1, %s)".formatted(refused), "violates the constraint CHECK");

        Table table = session.getSchema().findTable("ks", "t");
        assertThat(new SchemaCodec().decode(new SchemaCodec().encode(session.getSchema())))
                .isEqualTo(session.getSchema());
        session.define("CREATE TABLE copy (k int PRIMARY KEY, v %s %s)"
                .formatted(
                        table.getColumn("v").type(),
                        table.constraints().getFirst().formatCql("v")));
        assertThat(session.getSchema().findTable("ks", "copy").constraints()).isEqualTo(table.constraints());
    }

    @Test
    void keysStaticColumnsAndCountersAreTested() {
        session.define(
                "CREATE TABLE t (a int, b int CHECK b > 0, c text, d int CHECK d < 9, s int STATIC CHECK s > 0, PRIMARY KEY ((a, b), c, d)) WITH CLUSTERING ORDER BY (c DESC, d DESC)");
        session.define("ALTER TABLE t RENAME d TO e");
        session.run("INSERT INTO t (a, b, c, e, s) VALUES (0, 1, 'x', 8, 1)");
        session.assertInvalid("INSERT INTO t (a, b, c, e) VALUES (0, 1, 'x', 9)", "CHECK e < 9");
        session.assertInvalid("UPDATE t SET s = 1 WHERE a = 1 AND b = 0", "CHECK b > 0");
        session.assertInvalid("UPDATE t SET s = 0 WHERE a = 1 AND b = 1", "CHECK s > 0");
        session.run("DELETE FROM t WHERE a = 1 AND b = 0");

        session.define("CREATE TABLE stock (k int PRIMARY KEY, units counter CHECK units >= 0)");
        session.run("UPDATE stock SET units += 2 WHERE k = 1");
        session.run("UPDATE stock SET units -= 2 WHERE k = 1");
        session.assertInvalid("UPDATE stock SET units -= 1 WHERE k = 1", "CHECK units >= 0");
    }

    @Test
    void notNullHoldsForOmissionsDeletionsAndExpiry() {
        session.define("CREATE TABLE t (k int, c int, name text NOT NULL, v int, s int STATIC, PRIMARY KEY (k, c))");
        session.assertInvalid("INSERT INTO t (k, c) VALUES (1, 1)", "CHECK NOT NULL of column name");
        session.assertInvalid("INSERT INTO t (k, c, name) VALUES (1, 1, ?)", "NOT NULL", Execution.UNSET);
        session.assertInvalid("UPDATE t SET v = 1 WHERE k = 1 AND c = 1", "NOT NULL");
        session.run("UPDATE t SET s = 1 WHERE k = 1");
        session.run("INSERT INTO t (k, c, name) VALUES (1, 1, 'a') USING TTL 100");
        session.run("UPDATE t USING TTL 50 SET v = 1 WHERE k = 1 AND c = 1");
        session.assertInvalid("DELETE name FROM t WHERE k = 1 AND c = 1", "NOT NULL");
        session.assertInvalid("UPDATE t SET v = 1 WHERE k = 1 AND c = 1", "expires before its row");
        session.assertInvalid("UPDATE t USING TTL 10 SET name = 'b' WHERE k = 1 AND c = 1", "expires before its row");
        session.run("DELETE FROM t WHERE k = 1 AND c = 1");
    }

    @Test
    void writesObeyBothConstraintsDuringAValidation() {
        session.define("ALTER TABLE wallets ALTER coins CHECK coins < 10");
        session.assertInvalid("UPDATE wallets SET coins = -1 WHERE player = 1", NEGATIVE);
        session.assertInvalid("UPDATE wallets SET coins = 10 WHERE player = 1", "CHECK coins < 10");
    }

    @Test
    void constraintFollowsItsColumn() {
        session.define("ALTER TABLE wallets WITH comment = 'a'");
        session.define("ALTER TABLE wallets ADD gems int CHECK gems > 0");
        session.define("ALTER TABLE wallets ALTER IF EXISTS absent CHECK absent > 0");
        session.assertInvalid("UPDATE wallets SET coins = -1 WHERE player = 1", NEGATIVE);
        session.assertInvalid("UPDATE wallets SET gems = 0 WHERE player = 1", "CHECK gems > 0");
        session.define("ALTER TABLE wallets DROP gems");
        session.define("ALTER TABLE wallets ADD (gems int, check int)");
        session.run("UPDATE wallets SET gems = 0, check = 1 WHERE player = 1");
    }

    @Test
    void longMatchEndsAtTheStepLimit() {
        session.define("CREATE TABLE t (k int PRIMARY KEY, v text CHECK REGEXP() = '(a?){0,300}a*')");
        session.run("INSERT INTO t (k, v) VALUES (1, 'aaa')");
        session.assertInvalid("INSERT INTO t (k, v) VALUES (1, ?)", "steps", Values.ofText("a".repeat(1 << 20)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
   v int CHECK v > 0 OR v < -5; OR in a CHECK
   v int CHECK v > c; several columns
   v int CHECK c > 0; several columns
   v int CHECK v IN (1, 2); IN in a CHECK
   v int CHECK v BETWEEN 1 AND 2; BETWEEN in a CHECK
   v int CHECK v > ?; anything but a constant
   v int CHECK v > 'a'; Invalid STRING constant
   v int CHECK v < 100 AND v > 1000; not satisfiable
   v int CHECK v < 1 AND v = 1; not satisfiable
   v int NOT NULL CHECK NOT NULL; Duplicate constraint
   v int CHECK LENGTH() > 1; does not apply
   v text CHECK LENGTH(); needs a comparison
   v text CHECK upper() = 'A'; constraint function upper
   v text CHECK REGEXP() = '(?=a)'; syntax of RE2
   v text CHECK REGEXP() = '((a{1000}){1000}){1000}'; exceeds the limit
   v int STATIC NOT NULL; NOT NULL on the static column
   v set<int> NOT NULL; NOT NULL on the non-frozen column
   v int, CHECK (v > 0); CHECK constraint of a table
   v int, CONSTRAINT positive CHECK (v > 0); named constraint
   v int CHECK v + 1 > 0; + in a CHECK
   v int CHECK v > 0 > 1; chain of comparisons
   """)
    void invalidDefinitionIsRefusedByName(String definition, String message) {
        assertThatThrownBy(() ->
                        session.define("CREATE TABLE t (k int, c int, %s, PRIMARY KEY (k, c))".formatted(definition)))
                .isInstanceOf(CqlException.class)
                .hasMessageContaining(message);
    }

    @Test
    void fieldTakesNoConstraint() {
        assertThatThrownBy(() -> session.define("CREATE TYPE point (x int CHECK x > 0)"))
                .hasMessageContaining("constraint on a field");
    }

    @Test
    void constraintWaitsForTheFeatureLevel() {
        session.setFeatureLevel(FeatureLevel.LEGACY);
        for (String cql : List.of(
                "CREATE TABLE t (k int PRIMARY KEY, v int NOT NULL)",
                "ALTER TABLE log ADD v int CHECK v > 0",
                "ALTER TABLE log ALTER amount CHECK amount > 0")) {
            assertThatThrownBy(() -> session.define(cql))
                    .hasMessageContaining("CHECK")
                    .hasMessageContaining("0.7.0");
        }
    }
}
