package io.rondo.cql.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DuplicateWriteTest {
    @Test
    void lateCopyOfAFailedConditionDoesNotApplyAfterAnExpiry() {
        TestSession session = new TestSession("CREATE TABLE locks (k int PRIMARY KEY, owner int)");
        String acquisition = "INSERT INTO locks (k, owner) VALUES (1, 2) IF NOT EXISTS";
        session.run("INSERT INTO locks (k, owner) VALUES (1, 1) USING TTL 5");
        session.setDriverTimestamp(10);
        assertThat(session.run(acquisition)).containsExactly("false, 1, 1");
        session.getDatabase().advanceSeconds(6);

        session.setDriverTimestamp(10);
        session.assertError(ErrorCode.WRITE_TIMEOUT, acquisition, "has already run");

        assertThat(session.run("SELECT * FROM locks")).isEmpty();
    }

    @Test
    void lateCopyRevivesNoExpiredRow() {
        TestSession session = new TestSession("CREATE TABLE locks (k int PRIMARY KEY, owner int)");
        String insert = "INSERT INTO locks (k, owner) VALUES (1, 1) USING TTL 5";
        session.setDriverTimestamp(10);
        session.run(insert);
        session.getDatabase().advanceSeconds(6);

        session.setDriverTimestamp(10);
        session.assertError(ErrorCode.WRITE_TIMEOUT, insert, "has already run");

        assertThat(session.run("SELECT * FROM locks")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "uuid()"})
    void lateCopyRevivesNoExpiredRowAfterTheDefaultTtlIsRemoved(String tag) {
        TestSession session =
                new TestSession("CREATE TABLE t (k int PRIMARY KEY, tag uuid) WITH default_time_to_live = 5");
        String insert = "INSERT INTO t (k, tag) VALUES (1, " + tag + ")";
        runFirstCopy(session, insert);
        session.getDatabase().advanceSeconds(6);
        session.define("ALTER TABLE t WITH default_time_to_live = 0");

        assertCopyRefused(session, insert);
        assertThat(session.run("SELECT * FROM t")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "uuid()"})
    void lateCopyFillsNoColumnThatWasDroppedAndAddedAgain(String tag) {
        TestSession session = new TestSession("CREATE TABLE t (k int PRIMARY KEY, score int, tag uuid)");
        String insert = "INSERT INTO t (k, score, tag) VALUES (1, 100, " + tag + ")";
        runFirstCopy(session, insert);
        session.define("ALTER TABLE t DROP score");
        session.define("ALTER TABLE t ADD score int");

        assertCopyRefused(session, insert);
        assertThat(session.run("SELECT score FROM t")).containsExactly("null");
    }

    @Test
    void lateCopySwapsNoFieldsThatWereRenamed() {
        TestSession session = new TestSession(
                "CREATE TYPE point (x int, y int)", "CREATE TABLE t (k int PRIMARY KEY, p frozen<point>)");
        String insert = "INSERT INTO t (k, p) VALUES (1, {x: 1, y: 2})";
        runFirstCopy(session, insert);
        session.define("ALTER TYPE point RENAME x TO z");
        session.define("ALTER TYPE point RENAME y TO x");
        session.define("ALTER TYPE point RENAME z TO y");

        assertCopyRefused(session, insert);
        assertThat(session.run("SELECT p.x FROM t")).containsExactly("2");
    }

    @Test
    void copySucceedsAfterASchemaChangeThatDoesNotAffectIt() {
        TestSession session = new TestSession("CREATE TABLE t (k int PRIMARY KEY, score int)");
        String insert = "INSERT INTO t (k, score) VALUES (1, 100)";
        runFirstCopy(session, insert);
        session.define("ALTER TABLE t ADD name text");
        session.setDriverTimestamp(10);

        session.run(insert);

        assertThat(session.run("SELECT score FROM t")).containsExactly("100");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO t (k, c, score) VALUES (1, 1, 100)                                | ALTER TABLE t DROP name
            INSERT INTO t JSON '{"k": 1, "c": 1, "score": 100}'                           | ALTER TABLE t DROP name
            INSERT INTO t JSON '{"k": 1, "c": 1, "score": 100}'                           | ALTER TABLE t ADD added int
            INSERT INTO t JSON '{"k": 1, "c": 1, "score": 100}'                           | ALTER TABLE t ADD added int STATIC
            UPDATE t SET score = 100, m = m - {{x: 1}, {x: 2}} WHERE k = 1 AND c = 1      | ALTER TYPE point ADD y int
            """)
    void copySucceedsAfterAChangeOfColumnsOrFieldsThatItDoesNotName(String write, String change) {
        TestSession session = createSessionWithType();
        runFirstCopy(session, write);
        session.define(change);
        session.setDriverTimestamp(10);

        session.run(write);

        assertThat(session.run("SELECT score FROM t")).containsExactly("100");
    }

    /** Only a hash says that such a copy is the same write, so it is not acknowledged. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t (k, c, score, p) VALUES (1, 1, 100, {x: 1})",
                "UPDATE t SET score = 100, m = {{x: 1}: [{x: 2}]} WHERE k = 1 AND c = 1",
                "UPDATE t SET score = 100, m[{x: 1}] = [{x: 2}] WHERE k = 1 AND c = 1"
            })
    void copyThatIsBoundToOtherBytesHasAnUnknownOutcome(String write) {
        TestSession session = createSessionWithType();
        runFirstCopy(session, write);
        session.define("ALTER TYPE point ADD y int");

        assertCopyRefused(session, write);
        assertThat(session.run("SELECT score FROM t")).containsExactly("100");
    }

    private static TestSession createSessionWithType() {
        return new TestSession(
                "CREATE TYPE point (x int)",
                "CREATE TABLE t (k int, c int, score int, name text, p frozen<point>,"
                        + " m map<frozen<point>, frozen<list<point>>>, PRIMARY KEY (k, c))");
    }

    @Test
    void copyProlongsNoTtl() {
        TestSession session = new TestSession("CREATE TABLE locks (k int PRIMARY KEY, owner int)");
        String insert = "INSERT INTO locks (k, owner) VALUES (1, 1) USING TTL 5";
        // The client's clock is fast, so the copy does not appear late.
        long timestamp = Long.MAX_VALUE / 2;
        session.setDriverTimestamp(timestamp);
        session.run(insert);
        session.getDatabase().advanceSeconds(4);

        session.setDriverTimestamp(timestamp);
        session.assertError(ErrorCode.WRITE_TIMEOUT, insert, "has already run");

        session.getDatabase().advanceSeconds(2);
        assertThat(session.run("SELECT * FROM locks")).isEmpty();
    }

    @Test
    void lateCopyOfInsertJsonDeletesNoValueOfAnAddedColumn() {
        TestSession session = new TestSession("CREATE TABLE t (k int, c int, PRIMARY KEY (k, c))");
        String insert = "INSERT INTO t JSON '{\"k\": 1, \"c\": 1}'";
        runFirstCopy(session, insert);
        session.define("ALTER TABLE t ADD added int STATIC");
        session.setDriverTimestamp(11);
        session.run("UPDATE t SET added = 5 WHERE k = 1");

        assertCopyRefused(session, insert);
        assertThat(session.run("SELECT added FROM t")).containsExactly("5");
    }

    @Test
    void copyOfAWinnerIsNotReportedAsFailedAfterThousandsOfLosers() {
        TestSession session = new TestSession("CREATE TABLE items (k int PRIMARY KEY, owner int)");
        String claim = "INSERT INTO items (k, owner) VALUES (1, 1) IF NOT EXISTS";
        runFirstCopy(session, claim);
        for (int index = 0; index < 3000; index++) {
            session.setDriverTimestamp(11 + index);
            session.run(claim);
        }

        assertCopyRefused(session, claim);
    }

    private static void runFirstCopy(TestSession session, String statement) {
        session.setDriverTimestamp(10);
        session.run(statement);
    }

    private static void assertCopyRefused(TestSession session, String statement) {
        session.setDriverTimestamp(10);
        session.assertError(ErrorCode.WRITE_TIMEOUT, statement, "has already run");
    }
}
