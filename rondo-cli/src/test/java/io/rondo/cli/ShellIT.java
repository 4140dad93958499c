package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.cli.shell.SchemaCompleter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.impl.DefaultParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShellIT {
    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.start("--nodes 3");
        TestCluster.runSuccessfully("shell", "--host", cluster.getHost(1), "-e", """
                CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy'};
                USE shop;
                CREATE TABLE people (id int PRIMARY KEY, name text, born date)""");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void removePeople() {
        run("TRUNCATE people");
    }

    @Test
    void printsTablesAndJson() {
        String select = "SELECT id, name, born FROM people WHERE id = 1;";
        assertThat(run("INSERT INTO people (id, name) VALUES (1, 'a;\n\u001b[2J'); " + select))
                .isEqualTo("""
                id  name         born
                1   a;\\n\\x1b[2J  null

                (1 row)
                """);
        assertThat(runShell("--json", "-e", select).output())
                .isEqualTo("{\"id\":1,\"name\":\"a;\\n\\u001B[2J\",\"born\":null}\n");
    }

    @Test
    void launcherKeepsNonAsciiArgumentsWithoutLocale() throws Exception {
        Path statement = write("INSERT INTO people (id, name) VALUES (1, 'é日本')");

        assertThat(runLauncher("-e \"$(cat " + statement + ")\"").exitCode()).isZero();

        assertThat(run("SELECT name FROM people")).contains("é日本");
        assertThat(runShell("-e", "INSERT INTO people (id, name) VALUES (1, '\uFFFD')")
                        .output())
                .contains("locale's encoding");
    }

    @Test
    void scriptStopsWhenItsOutputCannotBeWritten() throws Exception {
        CommandResult result = runLauncher("-e 'SELECT * FROM people; INSERT INTO people (id) VALUES (1)' >/dev/full");

        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains("cannot write to standard output");
        assertThat(run("SELECT id FROM people")).contains("(0 rows)");
    }

    @Test
    void scriptStopsAtTheFirstError() throws IOException {
        Path script = write(
                "\uFEFFINSERT INTO people (id) VALUES (1);\r\nSELECT nothing FROM people;\r\nINSERT INTO people (id) VALUES (2);\r\n");
        CommandResult result = runShell("-f", script.toString());
        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains("statement at line 2: Undefined column name nothing");
        assertThat(run("SELECT id FROM people")).contains("(1 row)");
    }

    @Test
    void exportHasEachRowOnceInTokenOrder() throws IOException {
        Path input = write(IntStream.range(0, 500).mapToObj(Integer::toString).collect(Collectors.joining("\n")));
        Path output = directory.resolve("ids.csv");

        run("COPY people (id) FROM '" + input + "' WITH HEADER = false; COPY people (id) TO '" + output + "'");

        assertThat(Files.readString(output).replace("\"", "").lines())
                .containsExactlyElementsOf(
                        run("SELECT id FROM people").lines().limit(501).toList());
    }

    @Test
    void importKeepsTheLastRowOfAKeyWithSeveralSpellings() throws IOException {
        String rows = IntStream.range(0, 500)
                .mapToObj(id -> "%d,9.5,first\n%d,9.50,last\n".formatted(id, id))
                .collect(Collectors.joining());
        run("CREATE TABLE prices (id int, price decimal, label text, PRIMARY KEY (id, price));" + "COPY prices FROM '"
                + write("id,price,label\n" + rows) + "'");

        assertThat(run("SELECT label FROM prices")).contains("(500 rows)").doesNotContain("first");
    }

    @Test
    void importWithoutHeaderHasStaticColumnsAfterThePrimaryKey() throws IOException {
        run("CREATE TABLE inventory (player int, item int, coins int STATIC, amount int, PRIMARY KEY (player, item));"
                + "COPY inventory FROM '" + write("1,7,5000,2") + "' WITH HEADER = false");

        assertThat(runShell("--json", "-e", "SELECT * FROM inventory").output())
                .isEqualTo("{\"player\":1,\"item\":7,\"coins\":5000,\"amount\":2}\n");
    }

    @Test
    void commandOfCqlshIsNamed() {
        assertThat(runShell("-e", "CONSISTENCY QUORUM;").output()).contains("CONSISTENCY is a command of cqlsh");
    }

    @Test
    void exportAndImportPreserveEveryValue() throws IOException {
        String definition = """
                (k text, c int, s text STATIC, "Note" text, b blob, d decimal, f double, t timestamp, day date, h time, span duration,
                 u uuid, ip inet, ok boolean, m map<text, frozen<list<int>>>, a address, p tuple<int, timestamp>, PRIMARY KEY (k, c));""";
        run("CREATE TYPE address (\"Street\" text, number int); CREATE TABLE source " + definition
                + "CREATE TABLE copy " + definition + """
                INSERT INTO source (k, c, s, "Note", b, d, f, t, day, h, span, u, ip, ok, m, a, p) VALUES (
                  'é,"x"\r\n', 1, ' padded ', '', 0x00ff, 1.50, NaN, '1969-07-20 20:17:40.123', '1900-02-28', '08:12:54.123456789', 1mo2d3h,
                  123e4567-e89b-12d3-a456-426614174000, '::1', true, {'it''s': [1, 2]}, {"Street": 'a,b'}, (null, 5));
                INSERT INTO source (k, c, "Note", b) VALUES ('''-escaped', 2, '=1+1', 0x);
                INSERT INTO source (k, s) VALUES ('static only', 'x');""");
        Path file = directory.resolve("source.csv");
        assertThat(run("COPY source TO '" + file + "'")).contains("Exported 3 rows", "2 text values have a leading '");
        assertThat(Files.readString(file)).contains("\"'=1+1\"", "\"''-escaped\"");
        assertThat(run("COPY copy FROM '" + file + "'")).contains("Imported 3 rows");
        assertThat(run("SELECT JSON * FROM copy")).contains("(3 rows)").isEqualTo(run("SELECT JSON * FROM source"));

        assertThat(runShell("-e", "COPY source TO '" + file + "'").output()).contains("exists");
        run("COPY source (\"Note\") TO '" + file + "' WITH OVERWRITE = true AND SPREADSHEET = false");
        assertThat(Files.readString(file)).contains("\"=1+1\"");
    }

    @Test
    void exportAndImportPreserveExtremeValuesInsideCollections() {
        String definition = """
                (k int PRIMARY KEY, t timestamp, day date, times list<timestamp>, days map<date, frozen<set<time>>>,
                 p tuple<double, float, decimal, duration, blob, inet, uuid, boolean, text, frozen<map<int, int>>>);""";
        run("CREATE TABLE extremes " + definition + "CREATE TABLE extremes_copy " + definition + """
                INSERT INTO extremes (k, t, day, times, days, p) VALUES (1, 9223372036854775807, 4294967295,
                  ['0001-01-01', '1582-10-10', -9223372036854775808], {0: {'23:59:59.999999999'}, '0001-01-01': {}},
                  (-Infinity, NaN, 1e30, -1mo2ns, 0x, '::1', 123e4567-e89b-12d3-a456-426614174000, false, 'a\\\\b', {}));
                INSERT INTO extremes (k, t, day, p) VALUES (2, -99999999999999, 0, (-0.0, 1e-40));""");
        Path file = directory.resolve("extremes.csv");

        run("COPY extremes TO '" + file + "'; COPY extremes_copy FROM '" + file + "'");

        assertThat(run("SELECT JSON * FROM extremes_copy")).isEqualTo(run("SELECT JSON * FROM extremes"));
        assertThat(run("SELECT times FROM extremes")).contains("['0001-01-01T00:00:00.000Z','1582-10-10T");
    }

    @Test
    void exportAndImportPreserveTextThatResemblesLayout() throws IOException {
        Path file = directory.resolve("names.csv");
        run("CREATE TABLE names (name text PRIMARY KEY);"
                + Stream.of(" ", "\t", "\n", "name", "Name", "\\\\host\\\"")
                        .map("INSERT INTO names (name) VALUES ('%s');"::formatted)
                        .collect(Collectors.joining()));
        String expected = run("SELECT JSON * FROM names");

        run("COPY names TO '" + file + "'; TRUNCATE names; COPY names FROM '" + file + "'");

        assertThat(run("SELECT JSON * FROM names")).isEqualTo(expected);
        assertThat(run("COPY names FROM '" + write("name\nName\n  \n\" \"\n") + "'"))
                .contains("Imported 2 rows");
        assertThat(runShell(
                                "-e",
                                "COPY names FROM '"
                                        + write(Files.readString(file).repeat(2)) + "'")
                        .output())
                .contains("this row is a header");
        assertThat(runShell("-e", "COPY names FROM '" + write("name\na\n\"\"\n") + "'")
                        .output())
                .contains("line 3: the primary key column name is empty");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            \\ | 1,"a\\\\b, \\"c\\"" | a\\b, "c"
            '' | 1,a\\\\b            | a\\\\b
            """)
    void escapeOptionDefinesBackslashes(String escape, String row, String expected) throws IOException {
        run("COPY people FROM '" + write("id,name\n" + row) + "' WITH ESCAPE = '" + escape + "'");
        try (CqlSession session = cluster.connect(1)) {
            assertThat(session.execute("SELECT name FROM shop.people").map(found -> found.getString(0)))
                    .containsExactly(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,name,born\n1,Zoë,2001-02-03\n",
                "\uFEFF Born ,ID,name,,\r\n\r\n 2001-02-03 , 1,\"Zoë\",,\r\n,,,,\r\n",
                "id,name,born\n1,first,\n1,second,\n1,Zoë,2001-02-03"
            })
    void importsFilesAsPeopleSaveThem(String text) throws IOException {
        run("COPY people FROM '" + write(text) + "'");
        assertThat(run("SELECT id, name, born FROM people")).contains("1   Zoë   2001-02-03", "(1 row)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id,name,born/1,a,/x,b,          | line 3: column id: Cannot parse 'x'
            id;name;born/1;a;               | add WITH DELIMITER = ';'
            id,name,born/1,a,/2,b,45293     | line 3: column born: the number 45293 is ambiguous
            id,name,born/1,a,/,b,           | line 3: the primary key column id is empty
            id,name,born/1,a,/2,b,,c        | line 3: expected 3 fields, but found 4
            id,born,name/1,,a/2,,b,         | line 3: expected 3 fields, but found 4
            id,born,name,/1,,a,/2,,b,,      | line 3: expected 3 fields, but found 5
            id,name,born/1,a,/2,"b,         | line 3:
            id,name/1,a/2,b\\\\c            | line 3: a backslash may be text or an escape
            id,name/"1","b\\\\c"/2,a        | line 2: a backslash may be text or an escape
            id,name/1,"a, \\"b\\""          | ESCAPE
            id,name/1,a/2,'-x               | line 3: a leading apostrophe may be text or an escape
            id, name/1, a                   | TRIM = true
            name/a                          | must include the primary key (id)
            """)
    void badFileImportsNothing(String text, String expected) throws IOException {
        CommandResult result = runShell("-e", "COPY people FROM '" + write(text.replace('/', '\n')) + "'");
        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains(expected);
        assertThat(run("SELECT id FROM people")).contains("(0 rows)");
    }

    @Test
    void optionsDescribeOtherLayouts() throws IOException {
        String copy = "COPY people (name, id, born) FROM '"
                + Files.writeString(
                        directory.resolve("latin.csv"), "Report\n Zoë ; 1; N/A\n", StandardCharsets.ISO_8859_1)
                + "'";
        assertThat(runShell("-e", copy).output()).contains("is not UTF-8 text");
        run(
                copy
                        + " WITH HEADER = false AND SKIPROWS = 1 AND TRIM = true AND DELIMITER = ';' AND NULL = 'N/A' AND ENCODING = 'ISO-8859-1'");
        assertThat(run("SELECT id, name, born FROM people")).contains("1   Zoë   null");
    }

    @Test
    void completesNamesAndKeywords() {
        try (CqlSession session =
                cluster.createSessionBuilder(1).withKeyspace("shop").build()) {
            assertThat(complete(session, "SELECT * FROM pe"))
                    .contains("people", "shop.people")
                    .doesNotContain("WHERE");
            assertThat(complete(session, "SELECT * FROM people WHERE (b")).contains("born", "LIMIT");
            assertThat(complete(session, "SELECT b")).contains("born");
            assertThat(complete(session, "USE s")).containsExactly("shop");
        }
    }

    private static List<String> complete(CqlSession session, String line) {
        List<Candidate> candidates = new ArrayList<>();
        new SchemaCompleter(session).complete(null, new DefaultParser().parse(line, line.length()), candidates);
        return candidates.stream().map(Candidate::value).toList();
    }

    private static Path write(String text) throws IOException {
        return Files.writeString(directory.resolve("input"), text);
    }

    private static CommandResult runShell(String... arguments) {
        return TestCluster.runRondo(
                Stream.concat(Stream.of("shell", "--host", cluster.getHost(2), "-k", "shop"), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private static String run(String statements) {
        CommandResult result = runShell("-e", statements);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    /** Runs {@code bin/rondo shell} in the ASCII locale, with {@code arguments} as a line of sh. */
    private static CommandResult runLauncher(String arguments) throws IOException, InterruptedException {
        String command = "LC_ALL=C \"$0/bin/rondo\" shell -k shop --host " + cluster.getHost(1) + " " + arguments;
        Process process = new ProcessBuilder("sh", "-c", command, System.getProperty("rondo.home"))
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        return new CommandResult(process.waitFor(), output, "");
    }
}
