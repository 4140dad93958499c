package io.rondo.cql.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers of Cassandra 5.0.9 to statements that the generators do not produce. */
class EdgeCaseAnswersTest {
    private static final String NEGATIVE_NAN = "blob_as_double(0xfff8000000000000)";

    private final TestSession session = new TestSession(
            "CREATE TABLE t (k int, c int, s int STATIC, d double, b bigint, n varint, PRIMARY KEY (k, c))");

    @ParameterizedTest
    @CsvSource({
        "0.1 0.2 0.3, 0.6, 0.19999999999999998",
        "1e16 1 1 -1e16, 2.0, 0.5",
        "1e308 1e308, Infinity, 1.0E308",
        "Infinity 1 1, Infinity, Infinity",
        "-0.0, 0.0, 0.0"
    })
    void sumsDoublesWithCompensation(String values, String sum, String mean) {
        int rowIndex = 0;
        for (String value : values.split(" ", -1)) {
            session.run("INSERT INTO t (k, c, d) VALUES (1, %d, %s)".formatted(rowIndex++, value));
        }
        assertThat(session.run("SELECT CAST(sum(d) AS text) FROM t")).containsExactly("'" + sum + "'");
        assertThat(session.run("SELECT CAST(avg(d) AS text) FROM t")).containsExactly("'" + mean + "'");
    }

    @ParameterizedTest
    @CsvSource({"PST, -0700", "JST, +0900", "CET, +0200", "America/New_York, -0400"})
    void readsZoneName(String zoneName, String offset) {
        session.run("INSERT INTO t (k, c) VALUES (1, 1)");
        String select = "SELECT (timestamp) '2020-07-01 00:00:00 %s' FROM t";

        assertThat(session.run(select.formatted(zoneName))).isEqualTo(session.run(select.formatted(offset)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ART", "EST", "IST", "NST", "SST"})
    void refusesAmbiguousZoneAbbreviation(String abbreviation) {
        session.assertInvalid(
                "SELECT (timestamp) '2020-07-01 00:00:00 %s' FROM t".formatted(abbreviation), "is ambiguous");
    }

    @ParameterizedTest
    @CsvSource({
        "date, 15-01-27",
        "date, -15-01-27",
        "timestamp, 01-02-03",
        "timestamp, 015-01-27Z",
        "time, 1:2",
        "time, 1:2:60"
    })
    void refusesAbbreviatedYearOrInvalidTime(String type, String text) {
        session.assertInvalid("SELECT (%s) '%s' FROM t".formatted(type, text), "Cannot parse");
    }

    @ParameterizedTest
    @CsvSource({
        "date, 0015-01-27, 0015-01-27",
        "date, +12015-01-27, +12015-01-27",
        "time, 1:2:3, 01:02:03.000000000",
        "time, 1:02:3.5, 01:02:03.500000000"
    })
    void readsDateOrTime(String type, String text, String expected) {
        session.run("INSERT INTO t (k, c) VALUES (1, 1)");

        assertThat(session.run("SELECT CAST((%s) '%s' AS text) FROM t".formatted(type, text)))
                .containsExactly("'" + expected + "'");
    }

    @Test
    void emptyClusteringInChangesNoStaticColumn() {
        session.run("UPDATE t SET s = 2 WHERE k = 1");
        session.run("DELETE s, b FROM t WHERE k = 1 AND c IN ()");
        session.run("UPDATE t SET s = 1, b = 1 WHERE k = 2 AND c IN ()");

        assertThat(session.run("SELECT s FROM t")).containsExactly("2");
    }

    @Test
    void nanWithSignBitIsGreatest() {
        session.run("INSERT INTO t (k, c, d) VALUES (1, 1, " + NEGATIVE_NAN + ")");
        session.run("INSERT INTO t (k, c, d) VALUES (1, 2, -1)");

        assertThat(session.run("SELECT c FROM t WHERE d < 0 ALLOW FILTERING")).containsExactly("2");
        assertThat(session.run("SELECT c FROM t WHERE d IN (5, " + NEGATIVE_NAN + ") ALLOW FILTERING"))
                .containsExactly("1");
        assertThat(session.run("SELECT min(d) FROM t")).containsExactly("-1.0");

        session.run("DELETE FROM t WHERE k = 1 AND c = 1 IF d < 0");
        assertThat(session.run("SELECT c FROM t")).containsExactly("1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"d = NaN", "d > Infinity", "l CONTAINS NaN", "p > (0, 0)"})
    void conditionAgreesWithTheFilterOnANan(String relation) {
        session.define("ALTER TABLE t ADD (l list<double>, p tuple<double, int>)");
        session.run("INSERT INTO t (k, c, d, l, p) VALUES (1, 1, %1$s, [%1$s], (%1$s, 0))".formatted(NEGATIVE_NAN));
        String update = "UPDATE t SET b = 1 WHERE k = 1 AND c = 1 IF " + relation;

        assertThat(session.run("SELECT c FROM t WHERE " + relation + " ALLOW FILTERING"))
                .containsExactly("1");
        assertThat(session.run(update)).containsExactly("true");
    }

    @Test
    void nanWithSignBitIsTheGreatestClusteringKey() {
        session.define("CREATE TYPE item (weight double)");
        session.define("CREATE TABLE scores (k int, points double, item frozen<item>, PRIMARY KEY (k, points, item))");
        session.define("ALTER TABLE scores RENAME points TO score");
        session.define("ALTER TYPE item ADD count int");
        SchemaCodec codec = new SchemaCodec();
        assertThat(codec.decode(codec.encode(session.getSchema()))).isEqualTo(session.getSchema());

        String insert = "INSERT INTO scores (k, score, item) VALUES (1, %1$s, {weight: %1$s}) IF NOT EXISTS";
        session.run(insert.formatted(NEGATIVE_NAN));
        session.run(insert.formatted("1"));

        assertThat(session.run(insert.formatted("NaN")).getFirst()).startsWith("false");
        assertThat(session.run("SELECT k FROM scores WHERE k = 1 AND score < 0"))
                .isEmpty();
        assertThat(session.run("SELECT CAST(score AS text) FROM scores WHERE k = 1 AND score > 0"))
                .containsExactly("'1.0'", "'NaN'");
        assertThat(session.run("SELECT k FROM scores WHERE k = 1 AND score IN (NaN, " + NEGATIVE_NAN + ")"))
                .hasSize(1);
    }

    @Test
    void refusesNanWithSignBitInAClusteringKeyThatStoresItsBits() {
        session.define("CREATE TYPE item (id int)");
        session.define("CREATE TABLE scores (k int, item frozen<item>, PRIMARY KEY (k, item))");
        session.define("ALTER TYPE item ADD weight double");
        String insert = "INSERT INTO scores (k, item) VALUES (1, {id: 1, weight: %s})";
        session.run(insert.formatted("NaN"));

        session.assertInvalid(insert.formatted(NEGATIVE_NAN), "use the constant NaN");
        assertThat(session.run("SELECT k FROM scores")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"scores = {NaN, %s}", "scores = scores - {%s}", "ranks = {%s: 1}", "ranks[%s] = 1"})
    void refusesNanWithSignBitAsElementKey(String assignment) {
        session.define("ALTER TABLE t ADD (scores set<double>, ranks map<double, int>)");
        String update = "UPDATE t SET " + assignment + " WHERE k = 1 AND c = 1";

        session.assertInvalid(update.formatted(NEGATIVE_NAN), "use the constant NaN");
        assertThat(session.run(update.formatted("NaN"))).isEmpty();
    }

    @Test
    void removalFromAListMatchesEveryNan() {
        session.define("ALTER TABLE t ADD l list<double>");
        session.run("INSERT INTO t (k, c, l) VALUES (1, 1, [NaN, 1, " + NEGATIVE_NAN + "])");
        session.run("UPDATE t SET l = l - [NaN] WHERE k = 1 AND c = 1");

        assertThat(session.run("SELECT l FROM t")).containsExactly("[1.0]");
    }

    @Test
    void fromJsonOfAnotherTypeIsAFunctionFailure() {
        session.assertError(
                ErrorCode.FUNCTION_FAILURE, "INSERT INTO t (k, c, b) VALUES (1, 1, from_json('[1]'))", "bigint");
    }

    @Test
    void counterAsBlobRefusesABigint() {
        session.assertInvalid("SELECT counter_as_blob(b) FROM t", "bigint");
        assertThat(session.run("SELECT counter_as_blob(5) FROM t")).isEmpty();
    }

    @Test
    void timestampIsAssignableToAVarint() {
        session.run("INSERT INTO t (k, c, n) VALUES (1, 1, (timestamp) 1000)");

        assertThat(session.run("SELECT n FROM t")).containsExactly("1000");
    }

    @Test
    void jsonKeepsTheSignOfZero() {
        session.run("INSERT INTO t JSON '{\"k\": 1, \"c\": 1, \"d\": -0.0}'");

        assertThat(session.run("SELECT d FROM t")).containsExactly("-0.0");
    }

    @ParameterizedTest
    @CsvSource({"level * (60 * 60), 36000", "level * -(60 * 60), -36000", "level + (level + 40000 * 2), 80020"})
    void constantsOfASelectorKeepTheirType(String selector, String expected) {
        session.define("ALTER TABLE t ADD level smallint");
        session.run("INSERT INTO t (k, c, level, d) VALUES (1, 1, 10, 10)");

        assertThat(session.run("SELECT " + selector + " FROM t")).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "decimal, 2 * (1234567.123456789012345678), 2469134.246913578024691356",
        "decimal, -(1234567.123456789012345678), -1234567.123456789012345678",
        "double, 0.5 + (1) / (4), 0.75",
        "double, -(1) / -(4), 0.25",
        "tinyint, 2 * (3), 6",
        "bigint, (2000000000) * (2), 4000000000"
    })
    void literalInParenthesesHasTheTypeOfItsColumn(String type, String value, String expected) {
        session.define("ALTER TABLE t ADD amount " + type);
        session.run("INSERT INTO t (k, c, amount) VALUES (1, 1, %s)".formatted(value));

        assertThat(session.run("SELECT amount FROM t")).containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "n + 1234567.123456789012345678, decimal, 1234568.123456789012345678",
        "-(1234567.123456789012345678) + b, decimal, -1234566.123456789012345678",
        "b * 1.10, double, 1.1"
    })
    void literalOfASelectorIsADecimalIfADoubleWouldLoseDigits(String selector, String type, String expected) {
        session.run("INSERT INTO t (k, c, n, b) VALUES (1, 1, 1, 1)");
        String select = "SELECT " + selector + " FROM t";

        assertThat(session.run(select)).containsExactly(expected);
        assertThat(session.prepare(select).getResultColumns().getFirst().type()).hasToString(type);
    }

    @Test
    void negatedCounterIsACounter() {
        session.define("CREATE TABLE visits (k int PRIMARY KEY, n counter)");

        assertThat(session.prepare("SELECT -n FROM visits")
                        .getResultColumns()
                        .getFirst()
                        .type())
                .hasToString("counter");
    }
}
