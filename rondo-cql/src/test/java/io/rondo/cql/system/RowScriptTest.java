package io.rondo.cql.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Row;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowScriptTest {
    private static final String TYPE = "CREATE TYPE point (x int, \"Y\" text)";
    private static final String TABLE = """
            CREATE TABLE "T" (k int, "select" text, c decimal, s int static, v int, l list<int>, m map<int, text>, p point,
            PRIMARY KEY ((k, "select"), c)) WITH CLUSTERING ORDER BY (c DESC) AND default_time_to_live = 900""";
    private static final String KEY = " WHERE k = 1 AND \"select\" = 'a' AND c = 1.50";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            text | 'it''s; -- é'
            text | ''
            blob | 0x
            boolean | false
            tinyint | -128
            bigint | -9223372036854775808
            varint | 123456789012345678901234567890
            decimal | 1.10E+30
            double | -0.0
            double | -Infinity
            float | blob_as_float(0x7fc00001)
            float | 1.0E-10
            duration | -1mo2d3ns
            duration | 0s
            date | '2030-01-31'
            date | blob_as_date(0x00000001)
            time | '23:59:59.000000001'
            timestamp | '2030-01-31T12:00:00.001Z'
            timestamp | '0001-01-01T00:00:00Z'
            timestamp | 9223372036854775807
            inet | '192.0.2.7'
            inet | '2001:db8::1'
            inet | blob_as_inet(0x00000000000000000000ffffc0000207)
            timeuuid | now()
            frozen<list<int>> | []
            frozen<map<int, int>> | {}
            set<frozen<point>> | {{x: 1}, {"Y": 'b'}}
            map<text, frozen<list<uuid>>> | {'a': [uuid()]}
            tuple<int, text> | (null, 'a')
            tuple<int> | (1)
            point | {"Y": 'b'}
            """)
    void importRestoresTheBytesOfAValue(String type, String term) {
        assertRoundTrip(
                "CREATE TABLE t (k int PRIMARY KEY, v " + type + ")", "INSERT INTO t (k, v) VALUES (1, " + term + ")");
    }

    @Test
    void importRestoresTheTtlOfEachCell() {
        assertRoundTrip(
                TABLE,
                "INSERT INTO \"T\" (k, \"select\", c, s, v, l) VALUES (1, 'a', 1.50, 2, 3, [3]) USING TTL 0",
                "UPDATE \"T\" USING TTL 100 SET l = l + [1, 2], m[2] = 'b', p.x = 1" + KEY,
                "UPDATE \"T\" USING TTL 0 SET l = l + [0], m[1] = 'a', p.\"Y\" = 'c'" + KEY);
    }

    @Test
    void importAddsNoRowMarker() {
        assertRoundTrip(TABLE, "UPDATE \"T\" SET v = 1" + KEY, "UPDATE \"T\" USING TTL 5 SET l = [1]" + KEY);
    }

    @Test
    void importRestoresCounters() {
        assertRoundTrip(
                "CREATE TABLE t (k int PRIMARY KEY, a counter, b counter)", "UPDATE t SET a = a - 5 WHERE k = 1");
    }

    @Test
    void importOverwritesNoExistingRow() {
        TestSession session = new TestSession("CREATE TABLE t (k int, c int, s int static, v int, PRIMARY KEY (k, c))");
        session.run("INSERT INTO t (k, c, s, v) VALUES (1, 1, 1, 1)");
        session.run("UPDATE t SET v = 1 WHERE k = 1 AND c = 2");
        List<String> scripts = exportRows(session, session.getSchema());
        session.run("UPDATE t SET s = 7, v = 7 WHERE k = 1 AND c IN (1, 2)");

        assertThat(scripts).hasSize(3).allSatisfy(session::run);

        assertThat(session.run("SELECT s + v FROM t")).containsExactly("14", "14");
    }

    @Test
    void rowOfAnUnknownTableKeepsItsBytesAndThatOfADroppedTableIsOmitted() {
        TestSession session = new TestSession("CREATE TABLE t (k int PRIMARY KEY, v blob)");
        session.run("INSERT INTO t (k, v) VALUES (1, 0xcafe)");
        session.define("DROP TABLE t");

        assertThat(exportRows(session, Schema.EMPTY)).singleElement().asString().contains("Unknown table", "cafe");
        assertThat(exportRows(session, session.getSchema())).containsExactly("");
    }

    private static void assertRoundTrip(String table, String... writes) {
        TestSession source = new TestSession(TYPE, table);
        TestSession target = new TestSession(TYPE, table);
        Arrays.stream(writes).forEach(source::run);

        exportRows(source, source.getSchema()).forEach(target::run);

        assertThat(describeCells(target)).isNotEmpty().isEqualTo(describeCells(source));
    }

    private static List<String> exportRows(TestSession session, Schema schema) {
        return listRows(session).stream()
                .map(row ->
                        RowScript.formatRow(schema, row, session.getDatabase().getClusterMicros(), ClockGaps.NONE))
                .toList();
    }

    private static List<String> describeCells(TestSession session) {
        HexFormat hex = HexFormat.of();
        return listRows(session).stream()
                .flatMap(row -> StoredRow.decodeAll(row.value()).getAllCells().stream()
                        .map(cell -> "%s %d[%s] = %s, TTL %d"
                                .formatted(
                                        hex.formatHex(row.key()),
                                        cell.getColumnId(),
                                        cell.getKey() == null
                                                ? ""
                                                : hex.formatHex(cell.getKey().toArray()),
                                        hex.formatHex(cell.getValue().toArray()),
                                        cell.getTtlSeconds())))
                .toList();
    }

    private static List<Row> listRows(TestSession session) {
        return session.getDatabase().getRows().stream()
                .filter(row -> Partition.getTableId(row.key()) != Partition.NO_TABLE)
                .toList();
    }
}
