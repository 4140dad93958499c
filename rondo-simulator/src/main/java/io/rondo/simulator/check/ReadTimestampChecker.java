package io.rondo.simulator.check;

import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.workload.History;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.TestCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Checks the contract of {@link ReadResult}, on which the expiry of cells depends, for reads of one token. */
final class ReadTimestampChecker {
    private record TokenRead(Operation operation, ReadResult result) {}

    private final Map<Long, List<TokenRead>> readsByToken = new HashMap<>();

    private ReadTimestampChecker() {}

    static void checkTimestamps(History history, Map<Integer, Long> timestampsByOperationId) {
        ReadTimestampChecker checker = new ReadTimestampChecker();
        for (Operation operation : history.getOperations()) {
            switch (operation.getRequest()) {
                case Operation.Request.Submit(TestCommand command) -> {
                    long micros = timestampsByOperationId.getOrDefault(command.id(), Long.MAX_VALUE);
                    LongStream.of(command.getTokens())
                            .forEach(token -> checker.checkLowerBound(operation, token, micros));
                }
                case Operation.Request.Read(List<Span> spans) -> checker.checkRead(operation, spans.getFirst());
            }
        }
    }

    private void checkRead(Operation operation, Span span) {
        long token = span.getFirstToken();
        if (token == span.getLastToken()
                && operation.getAnswer() instanceof Operation.Answer.RowsRead(ReadResult result)) {
            checkLowerBound(operation, token, result.observedMicros());
            readsByToken.computeIfAbsent(token, _ -> new ArrayList<>()).add(new TokenRead(operation, result));
        }
    }

    private void checkLowerBound(Operation operation, long token, long micros) {
        for (TokenRead read : readsByToken.getOrDefault(token, List.of())) {
            if (read.operation().getEndTime() < operation.getStartTime()
                    && micros < read.result().committedMicros()) {
                throw Invariant.READ_TIMESTAMPS.createViolation(
                        "%s has the time %d, below committedMicros %d of the finished %s",
                        operation, micros, read.result().committedMicros(), read.operation());
            }
        }
    }
}
