package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.row.Limits;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.testing.KnownBug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class InputSizeCheckTest {
    private static final int LARGE_ROW_COUNT = 50;
    private static final String KEYS = formatKeys(1000);
    private static final String UPDATE = "UPDATE documents SET flag = 1 WHERE id IN " + KEYS;
    private static final String SELECT = "SELECT flag FROM documents WHERE id IN " + KEYS;

    private final TestSession session = new TestSession(
            "CREATE TABLE documents (id int PRIMARY KEY, body blob, flag int)",
            "CREATE TABLE pages (id int, number int, flag int, PRIMARY KEY (id, number))");

    @Test
    void requestsOverTooManyBytesAreRefusedBeforeTheyAreSubmitted() {
        for (int id = 0; id < 1000; id += 20) {
            session.run("INSERT INTO documents (id, body) VALUES (?, ?)", Values.ofInt(id), new byte[4 << 20]);
        }
        session.getDatabase().getCommands().clear();

        session.assertInvalid(UPDATE, "that the request names");
        session.assertInvalid("BEGIN TRANSACTION " + SELECT + "; COMMIT TRANSACTION", "that the request names");
        assertThat(session.getDatabase().getCommands()).isEmpty();
        session.assertInvalid(SELECT, "for one snapshot");
    }

    @Test
    void twoPartitionsThatMayEachExceedAMessageAreMeasured() {
        String update = "UPDATE pages SET flag = 1 WHERE number IN " + formatKeys(16) + " AND id IN ";

        session.run(update + "(1)");
        assertThat(session.getDatabase().getReadCount()).isZero();

        session.run(update + "(1, 2)");
        assertThat(session.getDatabase().getReadCount()).isEqualTo(2);
    }

    @Test
    void manySmallRowsPass() {
        session.run(UPDATE);
        assertThat(session.run(SELECT)).hasSize(1000).containsOnly("1");
    }

    @Test
    void fewRowsAreNotMeasured() {
        session.run("UPDATE documents SET flag = 1 WHERE id IN (1, 2, 3)");
        assertThat(session.getDatabase().getReadCount()).isZero();
    }

    @Test
    void fewRowsAreMeasuredOnceTheCoordinatorHasSeenThatTheyAreLarge() {
        String update = "UPDATE documents SET flag = 1 WHERE id IN " + formatKeys(LARGE_ROW_COUNT);
        writeRowsAboveTheInputLimit();
        session.getDatabase().getCommands().clear();
        session.assertInvalid(update, "above the limit");
        KnownBug.expectFailure(
                "K8", () -> assertThat(session.getDatabase().getCommands()).isEmpty());
        session.getDatabase().getCommands().clear();
        session.getDatabase().reportLargeRows();

        session.assertInvalid(update, "that the request names");

        assertThat(session.getDatabase().getCommands()).isEmpty();
    }

    @Test
    void failureOfAnOptionalMeasurementDoesNotFailTheWrite() {
        session.getDatabase().reportLargeRows();
        session.getDatabase().setMaxReadRowCount(0);

        session.run("UPDATE documents SET flag = 1 WHERE id IN " + formatKeys(13));

        assertThat(session.getDatabase().getReadCount()).isPositive();
    }

    @Test
    void unmeasuredWriteHasAnInputLimit() {
        assertThat(getInputLimitOfAWrite()).isEqualTo(Limits.MAX_INPUT_BYTES);

        session.setFeatureLevel(FeatureLevel.LEGACY);
        assertThat(getInputLimitOfAWrite()).isEqualTo(Limits.MAX_INPUT_BYTES);
    }

    @Test
    void queryThatNeedsOneOfManyLargeRowsIsServed() {
        String select = "SELECT id FROM documents WHERE id IN " + formatKeys(LARGE_ROW_COUNT) + " LIMIT 1";
        writeRowsAboveTheInputLimit();

        assertThat(session.run(select)).hasSize(1);
    }

    @Test
    void timeoutOfTheMeasurementIsADefiniteError() {
        session.getDatabase().setFailure(Failure.TIMEOUT);
        assertThatThrownBy(() -> session.run(UPDATE)).hasMessageContaining("nothing was applied");
    }

    private void writeRowsAboveTheInputLimit() {
        for (int id = 0; id < LARGE_ROW_COUNT; id++) {
            session.run("INSERT INTO documents (id, body) VALUES (?, ?)", Values.ofInt(id), new byte[4 << 20]);
        }
    }

    private long getInputLimitOfAWrite() {
        session.run("UPDATE documents SET flag = 1 WHERE id IN " + formatKeys(64));
        return session.getDatabase().getCommands().getLast().getMaxInputBytes();
    }

    private static String formatKeys(int count) {
        return IntStream.range(0, count).mapToObj(String::valueOf).collect(Collectors.joining(", ", "(", ")"));
    }
}
