package io.rondo.simulator.check;

import static io.rondo.simulator.Violations.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.workload.History;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Shows that each check of the client history can fail. */
class HistoryCheckerTest {
    private static final long FIRST_TOKEN = 1;
    private static final long SECOND_TOKEN = 2;

    private final History history = new History();
    private final List<ExecutedCommand> serialOrder = new ArrayList<>();
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);

    @Test
    void acceptsConcurrentReadOfEitherVersion() {
        Operation write = startAppend(FIRST_TOKEN);
        finishRead(startRead(FIRST_TOKEN), rows);
        byte[] result = execute(write);
        finishRead(startRead(FIRST_TOKEN), rows);
        history.complete(write, new Operation.Answer.Executed(result));
        assertThat(HistoryChecker.checkHistory(history, serialOrder)).hasSize(2);
    }

    @Test
    void rejectsStaleRead() {
        NavigableMap<byte[], byte[]> oldRows = new TreeMap<>(rows);
        finishCommand(startAppend(FIRST_TOKEN));
        finishRead(startRead(FIRST_TOKEN), oldRows);
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsReadThatGoesBackInTime() {
        NavigableMap<byte[], byte[]> oldRows = new TreeMap<>(rows);
        execute(startAppend(FIRST_TOKEN));
        finishRead(startRead(FIRST_TOKEN), rows);
        finishRead(startRead(FIRST_TOKEN), oldRows);
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsHalfVisibleTransaction() {
        NavigableMap<byte[], byte[]> oldRows = new TreeMap<>(rows);
        execute(history.startCommand(
                List.of(Statement.createAppend(FIRST_TOKEN), Statement.createAppend(SECOND_TOKEN))));
        finishRead(startRead(FIRST_TOKEN), rows);
        finishRead(startRead(SECOND_TOKEN), oldRows);
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsMissingRow() {
        finishCommand(startAppend(FIRST_TOKEN));
        finishRead(startRead(FIRST_TOKEN), rows.headMap(TestRows.getKey(FIRST_TOKEN, 1), false));
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsLostUpdate() {
        finishCommand(startAppend(FIRST_TOKEN));
        rows.clear();
        finishCommand(startAppend(FIRST_TOKEN));
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsAcknowledgedWriteThatIsLost() {
        finishCommand(startAppend(FIRST_TOKEN));
        serialOrder.clear();
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsBlindWritesAgainstRealTime() {
        List<Statement> put = List.of(new Statement(Statement.Kind.PUT, FIRST_TOKEN, 1, 0));
        finishCommand(history.startCommand(put));
        finishCommand(history.startCommand(put));
        Collections.reverse(serialOrder);
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsExecutionAfterDefiniteFailure() {
        Operation write = startAppend(FIRST_TOKEN);
        history.complete(write, new Operation.Answer.Failed(Failure.UNAVAILABLE));
        execute(write);
        assertRejected(Invariant.AT_MOST_ONCE);
    }

    @Test
    void rejectsSecondExecution() {
        Operation write = startAppend(FIRST_TOKEN);
        finishCommand(write);
        execute(write);
        assertRejected(Invariant.AT_MOST_ONCE);
    }

    @Test
    void acceptsRepeatedReadOnlyCommandOnlyIfAnExecutionExplainsItsResult() {
        Operation read = history.startCommand(List.of(new Statement(Statement.Kind.GET, FIRST_TOKEN, 1, 0)));
        execute(read);
        execute(read);
        finishCommand(startAppend(FIRST_TOKEN));
        finishCommand(read);
        assertThat(HistoryChecker.checkHistory(history, serialOrder)).hasSize(2);

        serialOrder.removeLast();
        assertRejected(Invariant.STRICT_SERIALIZABILITY);
    }

    @Test
    void rejectsSecondCallback() {
        Operation write = startAppend(FIRST_TOKEN);
        finishCommand(write);
        assertViolation(
                Invariant.SINGLE_CALLBACK, () -> history.complete(write, new Operation.Answer.Failed(Failure.TIMEOUT)));
    }

    @Test
    void rejectsWriteBelowTimestampOfFinishedRead() {
        history.complete(
                startRead(FIRST_TOKEN), new Operation.Answer.RowsRead(new ReadResult(List.of(Page.EMPTY), 100, 100)));
        finishCommand(startAppend(FIRST_TOKEN));
        assertRejected(Invariant.READ_TIMESTAMPS);
    }

    private Operation startAppend(long token) {
        return history.startCommand(List.of(Statement.createAppend(token)));
    }

    private Operation startRead(long token) {
        return history.startRead(List.of(TestRows.getTokenSpan(token)));
    }

    private byte[] execute(Operation operation) {
        serialOrder.add(new ExecutedCommand(operation.getId(), operation.getId()));
        return ((Operation.Request.Submit) operation.getRequest())
                .command()
                .execute(new MapWorkspace(rows), operation.getId());
    }

    private void finishCommand(Operation operation) {
        history.complete(operation, new Operation.Answer.Executed(execute(operation)));
    }

    private void finishRead(Operation operation, NavigableMap<byte[], byte[]> visibleRows) {
        NavigableMap<byte[], byte[]> copy = new TreeMap<>(visibleRows);
        Page page = TestRows.getTokenSpan(operation.getFirstToken()).readFrom(copy);
        history.complete(operation, new Operation.Answer.RowsRead(new ReadResult(List.of(page), 0, 0)));
    }

    private void assertRejected(Invariant expected) {
        assertViolation(expected, () -> HistoryChecker.checkHistory(history, serialOrder));
    }
}
