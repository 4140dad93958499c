package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.PeakBytes;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanTest {
    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c int, s int STATIC, v int, b blob, PRIMARY KEY (k, c))");
    private final CheckedDatabase database = session.getDatabase();
    private int version;

    @ParameterizedTest
    @ValueSource(ints = {7, 100, 5000})
    void staticAndRegularColumnsOfARowAreFromOneWrite(int pageSize) {
        IntStream.range(0, 3000)
                .forEach(index -> session.run("INSERT INTO t (k, c) VALUES (1, ?)", Values.ofInt(index)));
        database.setReadListener(_ -> writeNextVersion(2999));

        List<String> rows = session.runPaged("SELECT c, s - v FROM t", pageSize);

        assertThat(rows).hasSize(3000).doesNotHaveDuplicates();
        assertThat(rows.getLast()).isEqualTo("2999, 0");
    }

    @Test
    void deletedStaticRowLeavesTheLaterRowsOfAPage() {
        IntStream.range(0, 3000)
                .forEach(index -> session.run("INSERT INTO t (k, c, s, v) VALUES (1, ?, 1, 1)", Values.ofInt(index)));
        int secondReadCount = database.getReadCount() + 2;
        database.setReadListener(readCount -> {
            if (readCount == secondReadCount) {
                session.run("DELETE s, v FROM t WHERE k = 1 AND c = 2999");
            }
        });

        assertThat(session.run("SELECT c, s, v FROM t WHERE token(k) >= token(1)")
                        .getLast())
                .isEqualTo("2999, null, null");
    }

    @Test
    void rowWithAnExpiringCellIsSettledTogetherWithItsStaticRow() {
        writeNextVersion(0);
        session.run("UPDATE t USING TTL 1 SET b = 0x00 WHERE k = 1 AND c = 0");
        database.advanceSeconds(2);
        database.runBeforeNextCommand(() -> writeNextVersion(0));

        assertThat(session.run("SELECT s, v, b FROM t")).containsExactly("2, 2, null");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void staticOnlyRowIsFromOneInstant(int readIndex) {
        insertExpiredRows(new byte[0], 300);
        session.run("UPDATE t SET s = 0 WHERE k = 1");
        runBeforeRead(readIndex, "UPDATE t SET s = 1, v = 1 WHERE k = 1 AND c = -1");

        assertThat(session.runPaged("SELECT c, s FROM t WHERE token(k) >= token(1)", 100))
                .singleElement()
                .isIn("null, 0", "-1, 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void rowThatMovesBehindAScanYieldsNoStaticOnlyRow(int readIndex) {
        insertExpiredRows(new byte[0], 300);
        session.run("UPDATE t SET s = 1, v = 1 WHERE k = 1 AND c = 300");
        runBeforeRead(readIndex, """
                BEGIN BATCH
                DELETE FROM t WHERE k = 1 AND c = 300;
                UPDATE t SET v = 1 WHERE k = 1 AND c = -1;
                APPLY BATCH""");

        assertThat(session.runPaged("SELECT k, c FROM t WHERE token(k) >= token(1)", 100))
                .singleElement()
                .isIn("1, -1", "1, 300");
    }

    @Test
    void staticOnlyRowIsReturnedAfterMoreExpiredBytesThanOneReadHolds() {
        insertExpiredRows(new byte[900_000], 40);
        session.run("UPDATE t SET s = 0 WHERE k = 1");
        database.setReadListener(readCount -> assertThat(readCount).isLessThan(1000));

        assertThat(session.runPaged("SELECT c, s FROM t", 100)).containsExactly("null, 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 24})
    void staticOnlyRowIsReturnedAfterRowsOfADroppedColumn(int rowCount) {
        IntStream.range(0, rowCount)
                .forEach(index ->
                        session.run("UPDATE t SET s = 0, b = ? WHERE k = 1 AND c = " + index, new byte[900_000]));
        session.define("ALTER TABLE t DROP b");
        database.setReadListener(readCount -> assertThat(readCount).isLessThan(1000));

        assertThat(session.runPaged("SELECT c, s FROM t", 100)).containsExactly("null, 0");
    }

    @Test
    void scanPassesRowsOfADroppedColumnWhileTheirTokenIsWritten() {
        IntStream.range(0, 40)
                .forEach(index ->
                        session.run("UPDATE t SET s = 0, b = ? WHERE k = 1 AND c = " + index, new byte[900_000]));
        session.define("ALTER TABLE t DROP b");
        int maxReadCount = database.getReadCount() + 200;
        database.setReadListener(readCount -> {
            assertThat(readCount).isLessThan(maxReadCount);
            session.run("UPDATE t SET s = 1 WHERE k = 1");
        });

        assertThat(session.runPaged("SELECT c, s FROM t", 100)).containsExactly("null, 1");
    }

    /** The row moves between the two ends of the partition before every read, so only a snapshot shows it once. */
    @Test
    void rowThatKeepsMovingYieldsNoStaticOnlyRow() {
        IntStream.range(0, 8)
                .forEach(index -> session.run("UPDATE t SET b = ? WHERE k = 1 AND c = " + index, new byte[900_000]));
        session.run("UPDATE t SET s = 1, v = 1 WHERE k = 1 AND c = 100");
        session.define("ALTER TABLE t DROP b");
        database.setReadListener(readCount -> {
            assertThat(readCount).isLessThan(1000);
            session.run(
                    "BEGIN BATCH DELETE FROM t WHERE k = 1 AND c = %d; UPDATE t SET v = 1 WHERE k = 1 AND c = %d; APPLY BATCH"
                            .formatted(readCount % 2 == 0 ? 100 : -1, readCount % 2 == 0 ? -1 : 100));
        });

        assertThat(session.runPaged("SELECT c, s FROM t", 100)).isNotEmpty().isSubsetOf("-1, 1", "100, 1");
    }

    @Test
    void fetchKeepsOnlyTheFirstLargeRowsOfItsRanges() {
        ReadResult result =
                new ReadResult(List.of(new Page(List.of(new Row(new byte[1], new byte[1 << 20])), false)), 0, 0);
        List<Callback<ReadResult>> callbacks = new ArrayList<>();
        List<ReadResult> kept = new ArrayList<>();
        ParallelReads.run(
                512,
                ScanSource.FETCH_BYTES,
                new PeakBytes(_ -> {}),
                (_, callback) -> callbacks.add(callback),
                new Callback<>() {
                    @Override
                    public void onSuccess(List<ReadResult> results) {
                        kept.addAll(results);
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        throw new AssertionError(failure);
                    }
                });

        for (int index = callbacks.size() - 1; index >= 0; index--) {
            callbacks.get(index).onSuccess(new ReadResult(result.pages(), index, index));
        }

        // Each of the first three results left room for another read.
        assertThat(callbacks).hasSize(ParallelReads.MAX_PENDING_COUNT + 3);
        callbacks.stream().skip(ParallelReads.MAX_PENDING_COUNT).forEach(callback -> callback.onSuccess(result));
        assertThat(kept).extracting(ReadResult::committedMicros).containsExactly(0L, 1L, 2L, 3L);
    }

    private void insertExpiredRows(byte[] value, int rowCount) {
        IntStream.range(0, rowCount)
                .forEach(index -> session.run(
                        "INSERT INTO t (k, c, b) VALUES (1, ?, ?) USING TTL 1", Values.ofInt(index), value));
        database.advanceSeconds(2);
    }

    /** Runs {@code statement} once {@code readIndex} further reads have been answered. */
    private void runBeforeRead(int readIndex, String statement) {
        int expectedReadCount = database.getReadCount() + readIndex + 1;
        database.setReadListener(readCount -> {
            if (readCount == expectedReadCount) {
                session.run(statement);
            }
        });
    }

    private void writeNextVersion(int clusteringValue) {

        session.run("UPDATE t SET s = %1$d, v = %1$d WHERE k = 1 AND c = %2$d".formatted(++version, clusteringValue));
    }
}
