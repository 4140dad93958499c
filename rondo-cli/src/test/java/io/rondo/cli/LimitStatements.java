package io.rondo.cli;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import io.rondo.cql.row.Limits;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates requests at, near and past the limits of docs/limits.md, most of which expand to far more than their size. */
final class LimitStatements {
    private static final int MAX_TOKEN_COUNT = StatementParser.MAX_TOKEN_COUNT - 100;
    private static final int MAX_VALUE_BYTES = Limits.MAX_VALUE_BYTES - 100;
    private static final int MAX_PREPARED_LENGTH = 65_000;
    private static final int MAX_SELECTOR_LENGTH = 4090;
    private static final int MAX_ENTRY_COUNT = 65_535;
    private static final String LET = "BEGIN TRANSACTION LET a = (SELECT * FROM large WHERE k = 0); ";

    private final Random random;
    private final boolean isAtLimit;
    private final Map<String, Supplier<Message>> shapes = new LinkedHashMap<>();

    /** With the seed 0, every size is the highest that its limit allows. */
    LimitStatements(long seed) {
        random = new Random(seed);
        isAtLimit = seed == 0;
        addSyntaxShapes();
        addPlanShapes();
        addKeyShapes();
        addSelectorShapes();
        addValueShapes();
        addReadShapes();
        addConstraintShapes();
        addReturningShapes();
        addConditionShapes();
        addStoredValueShapes();
    }

    Set<String> getShapeNames() {
        return shapes.keySet();
    }

    Message createRequest(String shapeName) {
        return shapes.get(shapeName).get();
    }

    /** The schema and the rows, for the current keyspace. Each request may be repeated. */
    static Stream<Message> createFixture() {
        Stream<Message> definitions = Stream.of(
                        "TYPE IF NOT EXISTS fields (" + join("f%d int", 2000) + ", s frozen<set<int>>)",
                        "TYPE IF NOT EXISTS names (" + join("n".repeat(1000) + "%d int", 100) + ")",
                        "TABLE IF NOT EXISTS large (k int PRIMARY KEY, v blob, t text, m frozen<map<int, int>>, s frozen<set<int>>)",
                        "TABLE IF NOT EXISTS wide (k int PRIMARY KEY, " + join("c%d int", 1023) + ")",
                        "TABLE IF NOT EXISTS typed (k int PRIMARY KEY, l frozen<list<fields>>, u frozen<fields>, n frozen<list<names>>)",
                        "TABLE IF NOT EXISTS keyed (j blob, k int, a blob, b int, c decimal, v blob, PRIMARY KEY ((j, k), a, b, c))",
                        "TABLE IF NOT EXISTS deep (k int, " + join("c%d blob", 1023) + ", PRIMARY KEY (k, "
                                + join("c%d", 1023) + "))",
                        "TABLE IF NOT EXISTS checked (k int, c int CHECK c >= 0, r text CHECK REGEXP() = '(a?){0,300}a*', j text CHECK JSON(), "
                                + join("z%d int CHECK NOT NULL", 1000) + ", PRIMARY KEY (k, c))",
                        "TABLE IF NOT EXISTS items (k int, c int, s blob STATIC, v blob, l list<int>, PRIMARY KEY (k, c))")
                .map(definition -> createQuery("CREATE " + definition));
        Stream<Message> rows = Stream.of(
                createQuery(
                        "INSERT INTO large (k, v, t, m) VALUES (0, ?, ?, {" + join("%d: 1", 20_000) + "})",
                        new byte[MAX_VALUE_BYTES],
                        new byte[1 << 20]),
                createQuery("INSERT INTO typed (k, n) VALUES (0, ?)", createList(100_000, _ -> new byte[0])),
                createQuery(
                        "UPDATE items SET s = ?, l = [1] WHERE k = 0 AND c IN (" + join("%d", 8000) + ")",
                        new byte[60_000]));
        Stream<Message> largeRows = IntStream.range(1, 25)
                .mapToObj(key ->
                        createQuery("INSERT INTO large (k, v) VALUES (" + key + ", ?)", new byte[MAX_VALUE_BYTES]));
        return Stream.of(definitions, rows, largeRows).flatMap(Function.identity());
    }

    private void addSyntaxShapes() {
        shapes.put(
                "long text",
                () -> createQuery("SELECT k FROM large WHERE k = -1 AND t = '"
                        + "\u20ac".repeat(chooseSize(StatementParser.MAX_STATEMENT_LENGTH - 100))
                        + "' ALLOW FILTERING"));
        shapes.put(
                "nested brackets",
                () -> selectLocal(join(nest("[", "1", "]", chooseSize(32)), chooseSize(MAX_TOKEN_COUNT / 66))));
        shapes.put(
                "nested parentheses",
                () -> selectLocal(join(nest("(", "key", ")", chooseSize(32)), chooseSize(MAX_TOKEN_COUNT / 66))));
        shapes.put(
                "nested subscripts",
                () -> selectLocal(join(nest("key[", "1", "]", chooseSize(32)), chooseSize(MAX_TOKEN_COUNT / 98))));
        shapes.put(
                "mixed nesting",
                () -> selectLocal(Stream.generate(this::createMixedNesting)
                        .limit(chooseSize(MAX_TOKEN_COUNT / 200))
                        .collect(Collectors.joining(","))));
        shapes.put(
                "short mixed nesting",
                () -> selectLocal(Stream.generate(this::createMixedNesting)
                        .limit(chooseSize(40))
                        .collect(Collectors.joining(","))));
        shapes.put(
                "operator chain",
                () -> selectLocal(join("key" + "+key".repeat(chooseSize(128)), chooseSize(MAX_TOKEN_COUNT / 258))));
        shapes.put(
                "type hint chain",
                () -> createQuery(
                        "DELETE FROM large WHERE k = " + "(int)".repeat(chooseSize(MAX_TOKEN_COUNT / 3)) + "-1"));
        shapes.put("long names", () -> selectLocal(join("key AS " + "a".repeat(chooseSize(1024)), chooseSize(4000))));
        shapes.put(
                "batch of long texts",
                () -> createBatch(
                        "UPDATE large SET s = {" + join("1", MAX_TOKEN_COUNT / 2) + "} WHERE k = -1", chooseSize(80)));
    }

    private void addPlanShapes() {
        shapes.put(
                "prepared JSON inserts",
                () -> new Prepare(formatBatch("INSERT INTO wide JSON ?;", chooseSize(MAX_PREPARED_LENGTH / 24))));
        shapes.put(
                "JSON inserts",
                () -> createQuery(formatBatch("INSERT INTO wide JSON '{\"k\": 1}';", chooseSize(MAX_TOKEN_COUNT / 6))));
        shapes.put(
                "encodable JSON inserts",
                () -> createQuery(formatBatch("INSERT INTO wide JSON '{\"k\": 1}';", chooseSize(2700))));
        shapes.put(
                "batch of conditions",
                () -> createBatch("DELETE FROM wide WHERE k = 1 IF EXISTS", chooseSize(MAX_ENTRY_COUNT)));
        shapes.put(
                "many LETs",
                () -> createQuery("BEGIN TRANSACTION "
                        + join("LET a%d = (SELECT * FROM wide WHERE k = 1);", chooseSize(MAX_TOKEN_COUNT / 14))
                                .replace(",", "")
                        + " SELECT a0.c0; COMMIT TRANSACTION"));
        shapes.put(
                "typed columns",
                () -> createQuery("SELECT " + join("n", chooseSize(160)) + " FROM typed WHERE k = -1"));
        shapes.put("prepared typed columns", () -> new Prepare("SELECT " + join("u", chooseSize(400)) + " FROM typed"));
        shapes.put(
                "prepared typed markers",
                () -> new Prepare(
                        "UPDATE typed SET l = [" + join("?", chooseSize(MAX_PREPARED_LENGTH / 2)) + "] WHERE k = 1"));
        shapes.put(
                "inferred types",
                () -> createQuery("SELECT "
                        + join("count((" + join("u", MAX_SELECTOR_LENGTH / 2 - 5) + "))", chooseSize(48))
                        + " FROM typed"));
        shapes.put(
                "type hints",
                () -> createQuery("UPDATE typed SET l = ["
                        + join("(frozen<fields>) {f1: 1}", chooseSize(MAX_TOKEN_COUNT / 12)) + "] WHERE k = 1"));
    }

    private void addKeyShapes() {
        for (String verb : List.of("SELECT v FROM keyed", "DELETE FROM keyed", "UPDATE keyed SET v = 0x")) {
            String format = verb + " WHERE j = ? AND k IN (%s) AND a = ? AND b IN (%s) AND c "
                    + (verb.startsWith("UPDATE") ? "= 1" : "> 1");
            shapes.put(
                    verb + " with long keys",
                    () -> createQuery(
                            format.formatted(join("%d", chooseSize(1024)), join("%d", 8)),
                            new byte[chooseSize(Limits.MAX_KEY_BYTES - 10)],
                            new byte[chooseSize(Limits.MAX_KEY_BYTES)]));
            shapes.put(
                    verb + " with long prefixes",
                    () -> createQuery(
                            format.formatted(join("%d", 128), join("%d", chooseSize(64))),
                            new byte[1],
                            new byte[chooseSize(Limits.MAX_KEY_BYTES)]));
            shapes.put(
                    verb + " with encodable keys",
                    () -> createQuery(
                            format.formatted(join("%d", 4), join("%d", chooseSize(2048))),
                            new byte[1],
                            new byte[chooseSize(450)]));
        }
        shapes.put(
                "tuple bound",
                () -> createRepeatedValueQuery(
                        "SELECT k FROM deep WHERE k = 1 AND (" + join("c%d", 1023) + ") > (" + join(":v", 1023) + ")",
                        chooseSize(16_000)));
        shapes.put(
                "one long key",
                () -> createRepeatedValueQuery(
                        "SELECT k FROM deep WHERE k = 1 AND "
                                + join("c%d = :v", 1023).replace(",", " AND "),
                        chooseSize(Limits.MAX_KEY_BYTES)));
        shapes.put(
                "long IN list",
                () -> createQuery(
                        "SELECT k FROM large WHERE k IN ?",
                        createList(chooseSize(MAX_VALUE_BYTES / 8), Values::ofInt)));
    }

    private void addSelectorShapes() {
        for (String selector : List.of("v", "max(v)", "to_json(t)", "m[19999]", "t + t + t + t", "{v, v, v}")) {
            shapes.put("many of " + selector, () -> selectLarge(join(selector, chooseSize(MAX_TOKEN_COUNT / 8))));
            shapes.put("few of " + selector, () -> selectLarge(join(selector, chooseSize(15))));
        }
        shapes.put("list of columns", () -> selectLarge("[" + join("v", chooseSize(MAX_SELECTOR_LENGTH / 2)) + "]"));
        shapes.put("nested operands", () -> selectLarge(nest("(v, v, v, ", "v", ")", chooseSize(32))));
        shapes.put("JSON row", () -> selectLarge("JSON " + join("v", chooseSize(7))));
        shapes.put("JSON keys", () -> selectLocal("to_json(" + nest("{", "'\"'", ": 1}", chooseSize(31)) + ")"));
        shapes.put("JSON field names", () -> createQuery("SELECT JSON n FROM typed"));
        shapes.put(
                "nested JSON",
                () -> createQuery(
                        "SELECT " + join("count(" + nest("to_json(", "column_name", ")", 21) + ")", chooseSize(2500))
                                + " FROM system_schema.columns"));
        shapes.put(
                "LET references",
                () -> createQuery(
                        LET + "SELECT " + join("a.v", chooseSize(MAX_TOKEN_COUNT / 4)) + "; COMMIT TRANSACTION"));
        shapes.put(
                "LET elements",
                () -> createQuery(LET + "SELECT " + join("a.m[19999]", chooseSize(MAX_TOKEN_COUNT / 7))
                        + "; COMMIT TRANSACTION"));
    }

    private void addConditionShapes() {
        String delete = "DELETE FROM large WHERE k = -1 IF ";
        shapes.put(
                "logic: many alternatives",
                () -> createQuery(delete + "k < 0 OR ".repeat(chooseSize(MAX_TOKEN_COUNT / 4)) + "k < 0"));
        shapes.put(
                "logic: nested negations",
                () -> createQuery(delete
                        + (nest("NOT (", "k = 0", ")", chooseSize(32)) + " AND ")
                                .repeat(chooseSize(MAX_TOKEN_COUNT / 100))
                        + "k = 0"));
        shapes.put(
                "logic: long first operand",
                () -> createQuery(delete
                        + nest("(", "[" + join("k", chooseSize(MAX_TOKEN_COUNT / 2)) + "] = [1]", ")", 31)));
        shapes.put(
                "logic: many branches",
                () -> createTransaction("SELECT a.k; IF a.k = 1 THEN "
                        + "ELSE IF a.t + a.t = '' THEN ".repeat(chooseSize(MAX_TOKEN_COUNT / 12)) + "END IF"));
    }

    private void addStoredValueShapes() {
        for (String value : List.of("a.t + a.t", "map_keys(a.m)", "{a.v, a.v, a.v}", "a.m[a.k]")) {
            shapes.put(
                    "logic: many of " + value,
                    () -> createTransaction("SELECT " + join(value, chooseSize(MAX_TOKEN_COUNT / 14)) + ";"));
        }
        shapes.put(
                "logic: nested values",
                () -> createTransaction("SELECT " + nest("(a.v, a.v, a.v, ", "a.v", ")", chooseSize(31)) + ";"));
        shapes.put(
                "logic: doubled value",
                () -> createTransaction("UPDATE large SET t = 'a' WHERE k = -3;"
                        + "UPDATE large SET t = t + t WHERE k = -3;".repeat(chooseSize(8000))));
        shapes.put(
                "logic: growing list",
                () -> createTransaction(
                        "UPDATE items SET l += [collection_count(l)] WHERE k = 0 AND c = 1;".repeat(chooseSize(8000))));
        shapes.put(
                "logic: first rows",
                () -> createTransaction(join(
                                        "LET b%1$d = (SELECT * FROM items WHERE k = 0 AND c > a.k + 60 * %1$d LIMIT 1);",
                                        chooseSize(Limits.MAX_LOCATED_ROWS))
                                .replace(",", "")
                        + " SELECT b0.c;"));
        shapes.put(
                "logic: computed keys",
                () -> createTransaction("DELETE FROM deep WHERE k = 1 AND c0 = int_as_blob(a.k) AND c1 > a.v;"
                        .repeat(chooseSize(7000))));
        shapes.put(
                "logic: many SELECTs",
                () -> createTransaction("SELECT * FROM items WHERE k = 0;".repeat(chooseSize(MAX_TOKEN_COUNT / 9))));
        shapes.put(
                "logic: few SELECTs",
                () -> createTransaction(
                        ("SELECT " + join("c", 1000) + " FROM items WHERE k = 0;").repeat(chooseSize(20))));
    }

    private static Message createTransaction(String body) {
        return createQuery(LET.replace("LET", "USING REQUEST_ID now() LET") + body + " COMMIT TRANSACTION");
    }

    private void addValueShapes() {
        shapes.put(
                "repeated marker",
                () -> createRepeatedValueQuery(
                        "UPDATE large SET t = '' WHERE k = -1 IF v IN (" + join(":v", chooseSize(MAX_ENTRY_COUNT))
                                + ")",
                        chooseSize(MAX_VALUE_BYTES)));
        shapes.put(
                "marker repeated in a batch",
                () -> createRepeatedValueQuery(
                        formatBatch(
                                "UPDATE large SET t = :v + 'a' WHERE k IN ();", chooseSize(Limits.MAX_REQUEST_ROWS)),
                        chooseSize(MAX_VALUE_BYTES)));
        shapes.put(
                "value for many rows",
                () -> createQuery(
                        "UPDATE items SET v = ? WHERE k = 1 AND c IN ("
                                + join("%d", chooseSize(Limits.MAX_REQUEST_ROWS)) + ")",
                        new byte[chooseSize(2000)]));
        shapes.put(
                "bound set",
                () -> createQuery(
                        "UPDATE large SET s = ? WHERE k = -2",
                        createList(chooseSize(MAX_VALUE_BYTES / 8), Values::ofInt)));
        shapes.put("JSON set", () -> updateFromJson("large SET s", join("%d", chooseSize(MAX_VALUE_BYTES / 7))));
        shapes.put(
                "nested JSON arrays",
                () -> updateFromJson("large SET s", join(nest("[", "", "]", 500), chooseSize(MAX_VALUE_BYTES / 1001))));
        shapes.put(
                "omitted JSON fields",
                () -> updateFromJson("typed SET l", join("{}", chooseSize(MAX_VALUE_BYTES / 3))));
        shapes.put(
                "omitted literal fields",
                () -> createQuery(
                        "UPDATE typed SET l = [" + join("{f1: 1}", chooseSize(MAX_TOKEN_COUNT / 6)) + "] WHERE k = 1"));
        shapes.put(
                "omitted bound fields",
                () -> createQuery(
                        "UPDATE typed SET l = ? WHERE k = 2",
                        createList(chooseSize(MAX_VALUE_BYTES / 4), _ -> new byte[0])));
        shapes.put(
                "decimal arithmetic",
                () -> createQuery(
                        "SELECT " + join("sum((decimal) " + "7".repeat(chooseSize(2400)) + " %% (decimal) 3e-4096)", 3)
                                + " FROM items WHERE k = 0"));
    }

    private void addReadShapes() {
        shapes.put(
                "large partitions",
                () -> createQuery("SELECT count(v) FROM large WHERE k IN (" + join("%d", chooseSize(25)) + ")"));
        shapes.put(
                "few large partitions",
                () -> createQuery("SELECT count(v) FROM large WHERE k IN (" + join("%d", chooseSize(16)) + ")"));
        shapes.put(
                "many partitions",
                () -> createQuery("SELECT count(v) FROM large WHERE k IN ("
                        + join("%d", chooseSize(Limits.MAX_REQUEST_PARTITIONS)) + ")"));
        shapes.put("unpaged scan", () -> createQuery("SELECT v FROM large LIMIT " + chooseSize(15)));
        shapes.put(
                "repeated static column",
                () -> createQuery("SELECT s FROM items WHERE k = 0 LIMIT " + chooseSize(1100)));
        shapes.put(
                "sorted nulls",
                () -> createQuery(
                        "SELECT " + join("v", chooseSize(2000)) + " FROM items WHERE k IN (0, 2) ORDER BY c"));
        shapes.put("many filters", () -> createQuery(formatFilteredSelect()));
        shapes.put(
                "filters in a transaction",
                () -> createQuery("BEGIN TRANSACTION " + formatFilteredSelect() + "; COMMIT TRANSACTION"));
    }

    private void addConstraintShapes() {
        shapes.put(
                "many patterns",
                () -> createQuery("CREATE TABLE patterns (k int PRIMARY KEY, "
                        + join("c%d text CHECK REGEXP() = '(a?){0,300}'", chooseSize(1023)) + ")"));
        shapes.put(
                "repeated pattern",
                () -> createQuery(
                        "ALTER TABLE large ALTER t CHECK REGEXP() = '(" + "a".repeat(chooseSize(1000)) + "){1000}'"));
        shapes.put(
                "nested pattern",
                () -> createQuery("ALTER TABLE large ALTER t CHECK REGEXP() = '"
                        + nest("(", "a", "){9}", chooseSize(200)) + "'"));
        shapes.put(
                "long match",
                () -> createQuery(
                        "UPDATE checked SET r = ? WHERE k = 1 AND c = 1",
                        "a".repeat(chooseSize(MAX_VALUE_BYTES)).getBytes(StandardCharsets.UTF_8)));
        shapes.put(
                "nested checked JSON",
                () -> createQuery(
                        "UPDATE checked SET j = ? WHERE k = 1 AND c = 1",
                        "[".repeat(chooseSize(MAX_VALUE_BYTES)).getBytes(StandardCharsets.UTF_8)));
        shapes.put(
                "batch of constrained writes",
                () -> createQuery(formatBatch("UPDATE checked SET z1 = 1 WHERE k = 1 AND c = 1;", chooseSize(8000))));
    }

    private void addReturningShapes() {
        shapes.put(
                "returned copies",
                () -> createQuery(
                        "UPDATE large SET s = {} WHERE k = 0 RETURNING " + join("v", chooseSize(MAX_TOKEN_COUNT / 2))));
        shapes.put(
                "returned wide rows",
                () -> createQuery(
                        "UPDATE wide SET c0 = 1 WHERE k IN (" + join("%d", chooseSize(1024)) + ") RETURNING *"));
        shapes.put(
                "returned static values",
                () -> createQuery("UPDATE items SET l = [1] WHERE k = 0 AND c IN (" + join("%d", chooseSize(8000))
                        + ") RETURNING s"));
        shapes.put(
                "returned keys",
                () -> createQuery("INSERT INTO deep (k, " + join("c%d", 1023) + ") VALUES (1, " + join("0x00", 1023)
                        + ") RETURNING " + join("c0", chooseSize(MAX_TOKEN_COUNT / 3))));
    }

    private int chooseSize(int limit) {
        return switch (isAtLimit ? 0 : random.nextInt(5)) {
            case 0 -> limit;
            case 1 -> limit + 1;
            case 2 -> limit + 1 + random.nextInt(limit);
            case 3 -> 1 + random.nextInt(limit);
            default -> (int) Math.ceil(Math.pow(limit, random.nextDouble()));
        };
    }

    private String createMixedNesting() {
        List<String> formats = List.of("a[%s]", "a[%s..]", "(%s)", "[%s]", "{%s}", "f(%s)", "(a)(%s)", "{1: %s}");
        String expression = "a";
        for (int depth = 0; depth < StatementParser.MAX_BRACKET_DEPTH; depth++) {
            expression = formats.get(random.nextInt(formats.size())).formatted(expression);
        }
        return expression;
    }

    private String formatFilteredSelect() {
        return "SELECT c FROM items WHERE k = 0" + " AND l CONTAINS 1".repeat(chooseSize(MAX_TOKEN_COUNT / 4))
                + " ALLOW FILTERING";
    }

    private static Message selectLocal(String selectors) {
        return createQuery("SELECT " + selectors + " FROM system.local");
    }

    private static Message selectLarge(String selectors) {
        return createQuery("SELECT " + selectors + " FROM large WHERE k = 0");
    }

    private static Message updateFromJson(String target, String elements) {
        return createQuery("UPDATE " + target + " = from_json(?) WHERE k = -2", Values.ofText("[" + elements + "]"));
    }

    private static Message createQuery(String text, byte[]... values) {
        return createQuery(text, Stream.of(values).map(ByteBuffer::wrap).toList(), Map.of());
    }

    private static Message createRepeatedValueQuery(String text, int valueLength) {
        return createQuery(text, List.of(), Map.of("v", ByteBuffer.allocate(valueLength)));
    }

    private static Message createQuery(String text, List<ByteBuffer> values, Map<String, ByteBuffer> namedValues) {
        QueryOptions defaults = QueryOptions.DEFAULT;
        return new Query(
                text,
                new QueryOptions(
                        defaults.consistency,
                        values,
                        namedValues,
                        false,
                        defaults.pageSize,
                        null,
                        defaults.serialConsistency,
                        defaults.defaultTimestamp,
                        null,
                        defaults.nowInSeconds));
    }

    private static Message createBatch(String text, int requestedCount) {
        QueryOptions defaults = QueryOptions.DEFAULT;
        int count = Math.min(requestedCount, MAX_ENTRY_COUNT);
        return new Batch(
                ProtocolConstants.BatchType.LOGGED,
                Collections.nCopies(count, text),
                Collections.nCopies(count, List.of()),
                defaults.consistency,
                defaults.serialConsistency,
                defaults.defaultTimestamp,
                null,
                defaults.nowInSeconds);
    }

    private static byte[] createList(int count, IntFunction<byte[]> elementFactory) {
        return new ListType(NativeType.BLOB, true)
                .pack(IntStream.range(0, count).mapToObj(elementFactory).toList());
    }

    private static String formatBatch(String statement, int count) {
        return "BEGIN BATCH " + statement.repeat(count) + " APPLY BATCH";
    }

    private static String nest(String prefix, String innermost, String suffix, int depth) {
        return prefix.repeat(depth) + innermost + suffix.repeat(depth);
    }

    /** Joins {@code count} copies of {@code format} by commas. Its argument is the index of the copy. */
    private static String join(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
    }
}
