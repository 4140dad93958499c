package io.rondo.simulator.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.workload.History;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.TestCommand;
import io.rondo.simulator.workload.TestRows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers that clients received. It takes the engines' timestamp order only as a candidate: it executes the
 * commands in that order on one map, compares every answer, and requires that the order on each token, the versions
 * that reads saw, and real time have no cycle. A wrong candidate can therefore fail a run but never pass one.
 */
public final class HistoryChecker {
    /** The rows of a token from one write to the next. */
    private static final class Version {
        final PrecedenceGraph.@Nullable Vertex writer;
        final NavigableMap<byte[], byte[]> rows;
        PrecedenceGraph.@Nullable Vertex nextWriter;

        Version(PrecedenceGraph.@Nullable Vertex writer, NavigableMap<byte[], byte[]> rows) {
            this.writer = writer;
            this.rows = rows;
        }
    }

    /** The versions of a token, by the ID of their writer. */
    private static final class TokenHistory {
        Version current = new Version(null, new TreeMap<>(Keys.ORDER));
        final Map<Integer, Version> versions = new HashMap<>(Map.of(TestRows.NO_WRITER, current));
        PrecedenceGraph.@Nullable Vertex lastCommand;
    }

    private final History history;
    private final NavigableMap<Long, TokenHistory> tokenHistories = new TreeMap<>();
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    private final Map<Integer, Long> timestampsByOperationId = new HashMap<>();
    private final PrecedenceGraph graph = new PrecedenceGraph();

    private HistoryChecker(History history) {
        this.history = history;
    }

    /** Returns the rows after the last command of {@code serialOrder}. */
    public static NavigableMap<byte[], byte[]> checkHistory(History history, List<ExecutedCommand> serialOrder) {
        HistoryChecker checker = new HistoryChecker(history);
        Map<Integer, Long> executionCounts =
                serialOrder.stream().collect(groupingBy(ExecutedCommand::operationId, counting()));
        for (ExecutedCommand executed : serialOrder) {
            if (executionCounts.getOrDefault(executed.operationId(), 0L) == 1 || !checker.isUnusedRead(executed)) {
                checker.checkCommand(executed);
            }
        }
        history.getOperations().forEach(checker::checkAnswer);
        List<Operation> cycle = checker.graph.findCycle();
        Invariant.STRICT_SERIALIZABILITY.require(
                cycle.isEmpty(), "each of %s must precede the next, cyclically", cycle);
        ReadTimestampChecker.checkTimestamps(history, checker.timestampsByOperationId);
        return checker.rows;
    }

    /**
     * A read-only command runs again if its preferred coordinator stops responding. The first execution that explains its answer is
     * checked like any other command.
     */
    private boolean isUnusedRead(ExecutedCommand executed) {
        Operation operation = history.getOperation(executed.operationId());
        TestCommand command = ((Operation.Request.Submit) operation.getRequest()).command();
        return command.isReadOnly()
                && (timestampsByOperationId.containsKey(operation.getId())
                        || (operation.getAnswer() instanceof Operation.Answer.Executed(byte[] result)
                                && !Arrays.equals(
                                        result, command.execute(new MapWorkspace(rows), executed.timestampMicros()))));
    }

    private void checkCommand(ExecutedCommand executed) {
        Operation operation = history.getOperation(executed.operationId());
        Invariant.AT_MOST_ONCE.require(
                timestampsByOperationId.put(operation.getId(), executed.timestampMicros()) == null,
                "%s executed in two transactions",
                operation);
        if (operation.getAnswer() instanceof Operation.Answer.Failed(Failure failure)) {
            Invariant.AT_MOST_ONCE.require(
                    failure == Failure.TIMEOUT, "%s executed despite the answer %s", operation, failure);
        }
        TestCommand command = ((Operation.Request.Submit) operation.getRequest()).command();
        byte[] expected = command.execute(new MapWorkspace(rows), executed.timestampMicros());
        if (operation.getAnswer() instanceof Operation.Answer.Executed(byte[] result)) {
            Invariant.STRICT_SERIALIZABILITY.require(
                    Arrays.equals(result, expected),
                    "the result of %s differs from that of a serial execution",
                    operation);
        }
        PrecedenceGraph.Vertex vertex = graph.addOperation(operation);
        for (long token : command.getTokens()) {
            TokenHistory tokenHistory = getTokenHistory(token);
            if (tokenHistory.lastCommand != null) {
                tokenHistory.lastCommand.addSuccessor(vertex);
            }
            tokenHistory.lastCommand = vertex;
            if (TestRows.getWriterId(rows.get(TestRows.getKey(token, TestRows.VERSION_ROW))) == command.id()) {
                tokenHistory.current.nextWriter = vertex;
                tokenHistory.current = new Version(
                        vertex, new TreeMap<>(rows.subMap(Keys.getTokenStart(token), Keys.getTokenEnd(token))));
                tokenHistory.versions.put(command.id(), tokenHistory.current);
            }
        }
    }

    private void checkAnswer(Operation operation) {
        if (operation.getAnswer() instanceof Operation.Answer.Executed) {
            Invariant.STRICT_SERIALIZABILITY.require(
                    timestampsByOperationId.containsKey(operation.getId()),
                    "%s was acknowledged but never executed",
                    operation);
        } else if (operation.getAnswer() instanceof Operation.Answer.RowsRead(ReadResult result)) {
            checkRead(operation, ((Operation.Request.Read) operation.getRequest()).spans(), result.pages());
        }
    }

    /** A scan is linearizable for each token, but is not a snapshot of several. */
    private void checkRead(Operation operation, List<Span> spans, List<Page> pages) {
        Page firstPage = pages.getFirst();
        long lastToken = firstPage.isTruncated() && !firstPage.rows().isEmpty()
                ? Keys.getToken(firstPage.rows().getLast().key())
                : spans.getFirst().getLastToken();
        NavigableMap<byte[], byte[]> visibleRows = new TreeMap<>(Keys.ORDER);
        tokenHistories
                .subMap(spans.getFirst().getFirstToken(), true, lastToken, true)
                .forEach((token, tokenHistory) -> {
                    int writerId = TestRows.findVersion(token, firstPage.rows());
                    Version version = tokenHistory.versions.get(writerId);
                    if (version == null) {
                        throw Invariant.STRICT_SERIALIZABILITY.createViolation(
                                "%s read a write of op%d, which never wrote", operation, writerId);
                    }
                    visibleRows.putAll(version.rows);
                    PrecedenceGraph.Vertex vertex = graph.addOperation(operation);
                    if (version.writer != null) {
                        version.writer.addSuccessor(vertex);
                    }
                    if (version.nextWriter != null) {
                        vertex.addSuccessor(version.nextWriter);
                    }
                });
        for (int index = 0; index < spans.size(); index++) {
            List<Row> expected = spans.get(index).readFrom(visibleRows).rows();
            Invariant.STRICT_SERIALIZABILITY.require(
                    TestRows.encode(expected)
                            .equals(TestRows.encode(pages.get(index).rows())),
                    "page %d of %s differs from the version that it read",
                    index,
                    operation);
        }
    }

    private TokenHistory getTokenHistory(long token) {
        return tokenHistories.computeIfAbsent(token, _ -> new TokenHistory());
    }
}
