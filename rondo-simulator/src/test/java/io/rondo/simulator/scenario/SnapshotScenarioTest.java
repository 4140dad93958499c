package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.StoredValue;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.SnapshotQuery;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotScenarioTest {
    private static final int ROW_COUNT = 6;
    private static final int ROW_BYTES = 1000;
    private static final Span INTERVAL =
            Span.ofInterval(TestRows.getKey(TOKEN_A, 1), TestRows.getKey(TOKEN_A, ROW_COUNT + 1));
    private final Scenario scenario = Scenario.withThreeReplicas(4);

    @BeforeEach
    void writeRows() {
        for (int row = 1; row <= ROW_COUNT; row++) {
            writeRow(row);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void chunksShowTheRowsAtTheOpeningWhileWritesGoOn(int nodeId) {
        List<Row> expectedRows =
                read(2, List.of(INTERVAL)).join().pages().getFirst().rows();
        byte[] handle = openSnapshot(nodeId);
        List<Row> rows = new ArrayList<>();
        for (Span span = INTERVAL; span != null; ) {
            writeRow(ROW_COUNT);
            Page page = read(nodeId, SnapshotQuery.encodeRead(handle, List.of(span), ROW_BYTES))
                    .join()
                    .pages()
                    .getFirst();
            assertThat(page.rows()).hasSizeLessThan(2);
            rows.addAll(page.rows());
            span = span.findRemainder(page);
        }
        assertThat(rows).hasSize(ROW_COUNT).usingRecursiveComparison().isEqualTo(expectedRows);
        assertThat(read(nodeId, SnapshotQuery.encodeClose(handle))).isCompleted();
        assertThat(readAll(nodeId, handle)).isCompletedExceptionally();
        scenario.finish();
    }

    @Test
    void replicaThatMissedAWriteIncludesIt() {
        scenario.crash(1);
        writeRow(1);
        List<Page> expectedPages = read(2, List.of(INTERVAL)).join().pages();
        scenario.restart(1);
        assertThat(readAll(1, openSnapshot(1)).join().pages())
                .usingRecursiveComparison()
                .isEqualTo(expectedPages);
    }

    @Test
    void noOtherReplicaOrIncarnationAnswersForASnapshot() {
        byte[] handle = openSnapshot(4);
        int holderId =
                SnapshotQuery.tryDecode(SnapshotQuery.encodeClose(handle)).getNodeId();
        scenario.crash(holderId);
        assertThat(readAll(4, handle)).isCompletedExceptionally();
        scenario.restart(holderId);
        openSnapshot(holderId);
        assertThat(readAll(4, handle)).isCompletedExceptionally();
    }

    @Test
    void abandonedSnapshotExpires() {
        byte[] unreadHandle = openSnapshot(1);
        byte[] handle = openSnapshot(1);
        assertThat(readAll(1, handle)).isCompleted();
        scenario.runFor(2 * SECOND);
        assertThat(readAll(1, unreadHandle)).isCompletedExceptionally();
        assertThat(readAll(1, handle)).isCompleted();
        scenario.runFor(20 * SECOND);
        assertThat(readAll(1, handle)).isCompletedExceptionally();
    }

    private void writeRow(int row) {
        scenario.awaitSuccess(scenario.submit(2, new Statement(Statement.Kind.PUT, TOKEN_A, row, ROW_BYTES)));
    }

    private byte[] openSnapshot(int nodeId) {
        return SnapshotQuery.decodeHandle(
                read(nodeId, SnapshotQuery.encodeOpen(INTERVAL)).join());
    }

    private CompletableFuture<ReadResult> readAll(int nodeId, byte[] handle) {
        return read(nodeId, SnapshotQuery.encodeRead(handle, List.of(INTERVAL), Span.UNLIMITED));
    }

    private CompletableFuture<ReadResult> read(int nodeId, List<Span> spans) {
        CompletableFuture<ReadResult> result = new CompletableFuture<>();
        scenario.getLoop(nodeId)
                .execute(engine -> engine.read(spans, StoredValue.createCallback(result, Failure.TIMEOUT)));
        scenario.runUntil(result::isDone);
        return result;
    }
}
