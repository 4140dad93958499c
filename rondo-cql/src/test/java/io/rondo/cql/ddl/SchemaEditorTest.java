package io.rondo.cql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.type.UserType;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaEditorTest {
    private static final Replication REPLICATION = new Replication(List.of("dc1"), 3);
    private static final QualifiedName TABLE = new QualifiedName("ks", "t");

    private Schema schema = Schema.EMPTY;

    @BeforeEach
    void createSchema() {
        apply("CREATE KEYSPACE ks WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        apply("CREATE TYPE point (x int)");
        apply("CREATE TYPE line (ends frozen<list<point>>, tags set<text>)");
        apply(
                "CREATE TABLE t (v int, s text STATIC, c int, b int, a int, l map<int, frozen<line>>, PRIMARY KEY ((b, a), c)) WITH CLUSTERING ORDER BY (c DESC) AND default_time_to_live = 5 AND comment = 'x'");
    }

    @Test
    void ordersColumnsForSelectStar() {
        assertThat(getTable().columns()).extracting(Column::name).containsExactly("b", "a", "c", "s", "l", "v");
        assertThat(getTable().getColumn("c").isDescending()).isTrue();
    }

    @Test
    void survivesEncoding() {
        apply("ALTER TABLE t ADD (p point, q tuple<int, list<blob>>)");
        ByteWriter writer = Writers.create(16);
        new SchemaCodec().write(schema, writer);
        assertThat(new SchemaCodec().read(new ByteReader(writer.toArray()))).isEqualTo(schema);
    }

    @Test
    void neverReusesIds() {
        Table original = getTable();
        apply("ALTER TABLE t DROP l");
        apply("ALTER TABLE t ADD l blob");
        assertThat(original.columns())
                .extracting(Column::id)
                .doesNotContain(getTable().getColumn("l").id());

        schema = new SchemaEditor(schema, null, REPLICATION).truncateTable(TABLE);
        int truncatedId = getTable().id();
        apply("DROP KEYSPACE ks");
        createSchema();
        assertThat(List.of(original.id(), truncatedId, getTable().id())).doesNotHaveDuplicates();
        assertThat(IntStream.range(0, 10).filter(schema.getRetiredTableIds()))
                .containsExactly(original.id(), truncatedId);
    }

    /** A count that returns to 0 is that of a restored cluster. */
    @Test
    void neverReusesTheIdOfALostVersion() {
        int lostId = truncateTable(0).nextTableId() - 1;
        for (int lossCount : new int[] {1, 2, 0, 1, 15, 16, 17}) {
            schema = truncateTable(lossCount);
            assertThat(getTable().id()).isGreaterThan(lostId);
            assertThat(schema.getRetiredTableIds()).accepts(lostId);
            lostId = truncateTable(lossCount).nextTableId() - 1;
            assertThat(lostId).isEqualTo(getTable().id() + 1);
        }
    }

    @Test
    void marksOnlyTablesWhoseColumnsChanged() {
        apply("ALTER TABLE t WITH comment = 'y'");
        assertThat(schema.history().mayBeRedefined(getTable())).isFalse();
        apply("ALTER TYPE point ADD y int");
        assertThat(schema.history().mayBeRedefined(getTable())).isTrue();
    }

    @Test
    void alteringATypeReachesEveryUse() {
        Schema before = schema;
        apply("ALTER TYPE point RENAME x TO z");
        assertThat(getTable()
                        .getColumn("l")
                        .type()
                        .contains(type -> type instanceof UserType point
                                && point.fieldNames().equals(List.of("z"))))
                .isTrue();
        assertThat(SchemaDiff.compute(before, schema))
                .extracting(event -> event.object)
                .containsExactly("line", "point", "t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE IF NOT EXISTS t (z int PRIMARY KEY)",
                "CREATE TYPE IF NOT EXISTS point (z int)",
                "DROP KEYSPACE IF EXISTS other",
                "DROP TABLE IF EXISTS other.t",
                "DROP TYPE IF EXISTS other",
                "ALTER TABLE t ADD IF NOT EXISTS v text",
                "ALTER TABLE t DROP IF EXISTS z"
            })
    void conditionalStatementsMayChangeNothing(String text) {
        Schema before = schema;
        apply(text);
        assertThat(schema).isEqualTo(before);
    }

    @Test
    void warnsOfOptionsWithoutEffect() {
        assertThat(apply("ALTER KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': '1'}"))
                .containsExactly("The keyspace gets the cluster's replication factor 3 instead of 1");
        assertThat(apply("ALTER TABLE t WITH compression = {}"))
                .containsExactly("These table options have no effect: compression");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 5} | exceeds the cluster's
            CREATE KEYSPACE k WITH replication = {'class': 'NetworkTopologyStrategy', 'east': 3} | only datacenter is 'dc1'
            CREATE KEYSPACE "a b" WITH replication = {'class': 'SimpleStrategy'} | letters, digits or underscores
            CREATE TABLE t (k int PRIMARY KEY) | ks.t already exists
            CREATE TABLE u (k int PRIMARY KEY, k text) | Duplicate column 'k'
            CREATE TABLE u (k int, PRIMARY KEY (z)) | Unknown column 'z'
            CREATE TABLE u (k list<int> PRIMARY KEY) | needs a frozen type
            CREATE TABLE u (k duration PRIMARY KEY) | cannot have type duration
            CREATE TABLE u (k int PRIMARY KEY, s int STATIC) | need at least one clustering column
            CREATE TABLE u (k int PRIMARY KEY, a counter, b int) | Cannot mix counter
            CREATE TABLE u (k int PRIMARY KEY, a list<set<int>>) | must be frozen
            CREATE TABLE u (k int PRIMARY KEY, a line) | needs frozen<line>
            CREATE TABLE u (k int PRIMARY KEY, a string) | Unknown type ks.string
            CREATE TABLE u (k int PRIMARY KEY) WITH CLUSTERING ORDER BY (k DESC) | not a prefix
            CREATE TABLE u (k int PRIMARY KEY) WITH cdc = true | cdc = true needs an archive
            CREATE TABLE u (k int PRIMARY KEY) WITH colour = 1 | Unknown property 'colour'
            ALTER TABLE t DROP c | Cannot drop PRIMARY KEY column
            ALTER TABLE t RENAME c TO v | Duplicate column 'v'
            ALTER TYPE point ADD l frozen<line> | contain itself
            DROP TYPE point | used by table t, type line
            """)
    void refusesInvalidChanges(String text, String expected) {
        assertThatThrownBy(() -> apply(text)).isInstanceOf(CqlException.class).hasMessageContaining(expected);
    }

    @Test
    void refusesTypesThatGrowExponentially() {
        apply("CREATE TYPE t0 (a int)");
        assertThatThrownBy(() -> IntStream.range(0, 15)
                        .forEach(level ->
                                apply("CREATE TYPE t%d (a frozen<t%d>, b frozen<t%2$d>)".formatted(level + 1, level))))
                .hasMessageContaining("2048 components");
    }

    private List<String> apply(String text) {
        SchemaEditor editor = new SchemaEditor(schema, "ks", REPLICATION);
        schema = editor.apply((SchemaStatement) StatementParser.parse(text).statement());
        return editor.getWarnings();
    }

    private Schema truncateTable(int metadataLossCount) {
        SchemaEditor editor = new SchemaEditor(schema, null, REPLICATION);
        editor.setMetadataLossCount(metadataLossCount);
        return editor.truncateTable(TABLE);
    }

    private Table getTable() {
        return new SchemaScope(schema, null).getTable(TABLE);
    }
}
