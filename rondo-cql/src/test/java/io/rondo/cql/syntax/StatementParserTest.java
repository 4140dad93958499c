package io.rondo.cql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.Expression.Arithmetic;
import io.rondo.cql.syntax.Expression.Identifier;
import io.rondo.cql.syntax.Expression.Literal;
import io.rondo.cql.syntax.Expression.Marker;
import io.rondo.cql.syntax.Relation.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementParserTest {
    static final List<String> STATEMENTS = List.of(
            "SELECT JSON DISTINCT a , count ( * ) AS n , m [ 1 .. 3 ] , u . f , CAST ( a AS text ) FROM k . t WHERE token ( a ) > ? AND ( b , c ) IN ( ( 1 , 2 ) ) AND m CONTAINS KEY 'x' GROUP BY a ORDER BY b DESC PER PARTITION LIMIT 1 LIMIT :n ALLOW FILTERING",
            "INSERT INTO t ( a , \"B\" ) VALUES ( { 1 : [ 0xff , null ] } , { f : - 1.5e3 , g : { 1h30m } } ) IF NOT EXISTS USING TTL 5 AND REQUEST_ID now ( )",
            "INSERT INTO t JSON '{}' DEFAULT UNSET",
            "BEGIN UNLOGGED BATCH UPDATE t SET a += 1 , m [ 'k' ] = ( int ) ? WHERE k = 1 IF a IN ? DELETE m [ 1 ] FROM t WHERE k BETWEEN 1 AND 2 IF EXISTS ; APPLY BATCH",
            "BEGIN TRANSACTION LET r = ( SELECT a FROM t WHERE k = 1 ) ; SELECT r . a ; IF r IS NOT NULL THEN UPDATE t SET a -= r . a WHERE k = 2 ; END IF COMMIT TRANSACTION",
            "CREATE KEYSPACE IF NOT EXISTS k WITH replication = { 'class' : 'SimpleStrategy' } AND durable_writes = true",
            "CREATE TABLE t ( a int , b text , c frozen < map < int , set < k . u > > > STATIC , PRIMARY KEY ( ( a ) , b ) , ) WITH CLUSTERING ORDER BY ( b DESC ) AND comment = $$it's$$",
            "ALTER TABLE IF EXISTS t ADD IF NOT EXISTS ( a int , b tuple < int , text > )",
            "ALTER TYPE u RENAME a TO b AND c TO d",
            "DROP TYPE IF EXISTS k . u",
            "TRUNCATE TABLE t",
            "DESCRIBE ONLY KEYSPACE k",
            "CREATE ROLE IF NOT EXISTS 'r' WITH PASSWORD = 'p' AND LOGIN = true",
            "ALTER USER r WITH PASSWORD 'p' NOSUPERUSER",
            "GRANT SELECT , MODIFY ON KEYSPACE k TO r",
            "REVOKE a FROM b",
            "LIST ALL PERMISSIONS ON k . t OF r");

    @Test
    void parsesEveryKindOfStatement() {
        assertThat(STATEMENTS).allSatisfy(text -> assertThat(parse(text + ";")).isEqualTo(parse(text)));
    }

    @Test
    void normalizesNamesAndSkipsComments() {
        var select =
                (DataStatement.Select) parse("\uFEFFselect Key, \"A\"\"b\", json /* ; */ FROM Shop.Users -- end\r\n");
        assertThat(select.table()).isEqualTo(new QualifiedName("shop", "users"));
        assertThat(select.selectors())
                .extracting(DataStatement.Selector::expression)
                .containsExactly(new Identifier("key"), new Identifier("A\"b"), new Identifier("json"));
    }

    @Test
    void numbersMarkersInTextOrder() {
        ParsedStatement parsed = StatementParser.parse("UPDATE t USING TTL ? SET a = :x WHERE k = ? IF a = :x");
        var update = (DataStatement.Update) parsed.statement();
        assertThat(parsed.markerCount()).isEqualTo(4);
        assertThat(update.using().ttl()).isEqualTo(new Marker(0, null));
        assertThat(update.condition().relations())
                .containsExactly(new Relation(new Identifier("a"), Operator.EQUAL, new Marker(3, "x")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'it''s'                              | STRING   | it's
            -9223372036854775808                 | INTEGER  | -9223372036854775808
            1.                                   | FLOAT    | 1.
            -infinity                            | FLOAT    | -Infinity
            TRUE                                 | BOOLEAN  | true
            123e4567-e89b-12d3-a456-426614174000 | UUID     | 123e4567-e89b-12d3-a456-426614174000
            0xCAFE                               | BLOB     | CAFE
            -1mo2ms                              | DURATION | -1mo2ms
            P1DT2H                               | DURATION | P1DT2H
            """)
    void readsLiterals(String text, Literal.Kind kind, String expected) {
        assertThat(parseExpression(text)).isEqualTo(new Literal(kind, expected));
    }

    @Test
    void appliesOperatorPrecedence() {
        Expression a = new Identifier("a");
        Expression one = new Literal(Literal.Kind.INTEGER, "1");
        assertThat(parseExpression("a-1-a*1"))
                .isEqualTo(new Arithmetic(new Arithmetic(a, '-', one), '-', new Arithmetic(a, '*', one)));
        assertThat(parseExpression("(a) - 1")).isEqualTo(new Arithmetic(new Expression.Tuple(List.of(a)), '-', one));
        assertThat(parseExpression("(int) -1")).isInstanceOf(Expression.TypeHint.class);
        assertThat(parseExpression("a[1..1]")).isEqualTo(new Expression.Slice(a, one, one));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT * FORM t                                    | line 1:9 unexpected 'FORM'; expected 'from'
            SELECT * FROM t WHERE                              | unexpected end of statement
            SELECT * FROM t WHERE a = 'x                       | the quote ' is not closed
            CREATE TABLE t (order int PRIMARY KEY)             | 'order', a reserved word
            CREATE INDEX ON t (entries(a))                     | Unsupported feature: an index on the ENTRIES
            DROP MATERIALIZED VIEW v                           | Unsupported feature: materialized views
            CREATE OR REPLACE FUNCTION f(a int) AS $$ a; $$    | Unsupported feature: user-defined functions
            CREATE TABLE t (a vector<float, 3> PRIMARY KEY)    | Unsupported feature: vector types
            SELECT * FROM t WHERE a LIKE 'x%'                  | Unsupported feature: LIKE
            DELETE FROM t USING TIMESTAMP 1 WHERE k = 1        | Unsupported feature: USING TIMESTAMP
            """)
    void explainsErrors(String text, String expected) {
        assertThatThrownBy(() -> parse(text)).isInstanceOf(CqlException.class).hasMessageContaining(expected);
    }

    @Test
    void refusesInputPastTheLimits() {
        for (String expression : List.of(
                "(".repeat(50_000),
                "[{".repeat(50_000),
                "(" + "list<".repeat(50_000),
                "1" + "+1".repeat(50_000),
                "a" + ".b".repeat(50_000),
                "[" + "1,".repeat(150_000) + "1]",
                "a".repeat(2000),
                "'" + "a".repeat(5 << 20) + "'")) {
            assertThatThrownBy(() -> parseExpression(expression))
                    .isInstanceOf(CqlException.class)
                    .hasMessageContaining("limit");
        }
    }

    @Test
    void manyComparisonsAreNotNesting() {
        var select = (DataStatement.Select) parse("SELECT * FROM t WHERE " + "a < 1 AND ".repeat(100) + "a < 1");
        assertThat(select.where()).hasSize(101);
    }

    @Property
    void quotedTextStaysText(@ForAll @net.jqwik.api.constraints.StringLength(min = 1, max = 20) String text) {
        assertThat(parseExpression(Identifiers.quoteName(text))).isEqualTo(new Identifier(text));
        assertThat(parseExpression(Identifiers.quoteString(text))).isEqualTo(new Literal(Literal.Kind.STRING, text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"order", "true", "null", "nan", "Upper", "1a"})
    void quotesNamesThatNeedIt(String name) {
        assertThat(Identifiers.quoteName(name)).isEqualTo('"' + name + '"');
    }

    @Test
    void mutatedStatementsParseOrGetAnError() {
        Random random = new Random(1);
        List<String> words = STATEMENTS.stream()
                .flatMap(text -> Stream.of(text.split(" ", -1)))
                .toList();
        int errorCount = 0;
        int trialCount = 30_000;
        for (int trial = 0; trial < trialCount; trial++) {
            List<String> mutated = new ArrayList<>(
                    List.of(STATEMENTS.get(trial % STATEMENTS.size()).split(" ", -1)));
            for (int edit = random.nextInt(2); edit >= 0; edit--) {
                int index = random.nextInt(mutated.size());
                switch (random.nextInt(4)) {
                    case 0 -> mutated.remove(index);
                    case 1 -> mutated.set(index, Character.toString(random.nextInt(0x100)));
                    case 2 -> mutated.set(index, words.get(random.nextInt(words.size())));
                    default -> mutated.add(index, words.get(random.nextInt(words.size())));
                }
            }
            try {
                parse(String.join(" ", mutated));
            } catch (CqlException e) {
                errorCount++;
            }
        }
        assertThat(errorCount).isBetween(trialCount / 2, trialCount - 1000);
    }

    private static Statement parse(String text) {
        return StatementParser.parse(text).statement();
    }

    private static Expression parseExpression(String text) {
        return ((DataStatement.Select) parse("SELECT * FROM t WHERE k = " + text))
                .where()
                .getFirst()
                .right();
    }
}
