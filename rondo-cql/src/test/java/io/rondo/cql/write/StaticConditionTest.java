package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected rows are those that Cassandra 5.0.9 returned. */
final class StaticConditionTest {
    private static final String APPEND =
            "BEGIN BATCH UPDATE t SET v = 1 WHERE k = 4 AND c = 'e2'; UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH";
    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c text, v int, s int STATIC, o int STATIC, PRIMARY KEY (k, c))");

    @BeforeEach
    void insertRows() {
        session.run("INSERT INTO t (k, c, v, s, o) VALUES (4, 'e1', 7, 2, 9)");
        session.run("UPDATE t SET v = 8 WHERE k IN (4, 5) AND c = 'e0'");
        session.run("INSERT INTO t (k, c, v) VALUES (6, 'e1', 7)");
        session.run("INSERT INTO t (k, o) VALUES (8, 1)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
   BEGIN BATCH UPDATE t SET v = 1 WHERE k = 4 AND c = 'e2'; UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH | false, 4, 'e0', 2
   BEGIN BATCH UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH | false, 4, 'e1', 2
   BEGIN BATCH DELETE FROM t WHERE k = 4 AND c = 'e3'; UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH | false, 4, 'e0', 2
   BEGIN BATCH DELETE FROM t WHERE k = 4; UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH | false, 4, 'e1', 2
   BEGIN BATCH INSERT INTO t (k, c, s) VALUES (4, 'x', 1); INSERT INTO t (k, s) VALUES (4, 1) IF NOT EXISTS; APPLY BATCH | false, 4, 'e0', 9, 2, 8
   BEGIN BATCH UPDATE t SET v = 1 WHERE k = 4 AND c = 'e5' IF v = 1; UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH | false, 4, null, null, 2
   INSERT INTO t (k, s) VALUES (4, 1) IF NOT EXISTS | false, 4, 'e1', 9, 2, null
   UPDATE t SET s = 3 WHERE k = 5 IF s = 1 | false
   UPDATE t SET v = 3 WHERE k = 5 AND c = 'e7' IF s = 1 | false, null
   DELETE FROM t WHERE k = 5 AND c = 'e7' IF s = 1 | false, null
   DELETE s FROM t WHERE k = 5 IF EXISTS | false
   UPDATE t SET s = 3 WHERE k = 6 IF s = 1 | false, null
   UPDATE t SET s = 3 WHERE k = 6 IF EXISTS | false, 6, 'e1', null, null, null
   UPDATE t SET s = 3 WHERE k = 7 IF s = 1 | false
   UPDATE t SET v = 3 WHERE k = 8 AND c = 'a' IF s = 1 | false
   UPDATE t SET s = 3 WHERE k = 8 IF s = 1 | false, null
   """)
    void failureShowsTheFirstRowOfThePartition(String cql, String expectedRow) {
        assertThat(session.run(cql)).containsExactly(expectedRow);
    }

    @Test
    void expiredRowsAreSkippedAndAResendShowsTheSameRow() {
        IntStream.range(0, 500)
                .forEach(index -> session.run("INSERT INTO t (k, c) VALUES (4, 'a%d') USING TTL 1".formatted(index)));
        session.getDatabase().advanceSeconds(2);
        UUID id = session.createRequestId();
        assertThat(session.runWithPayload(APPEND, id)).containsExactly("false, 4, 'e0', 2");
        session.run("DELETE FROM t WHERE k = 4");
        assertThat(session.runWithPayload(APPEND, id)).containsExactly("false, 4, 'e0', 2");
    }

    @Test
    void longSearchShowsTheStaticRowAlone() {
        IntStream.range(0, 20_000)
                .forEach(index -> session.run("UPDATE t SET v = 1 WHERE k = 4 AND c = ?", Values.ofText("a" + index)));
        assertThat(session.run("BEGIN BATCH UPDATE t SET s = 3 WHERE k = 4 IF s = 1; APPLY BATCH"))
                .containsExactly("false, 4, null, 2");
    }
}
