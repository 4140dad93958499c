package io.rondo.verify.check;

import io.rondo.verify.check.VersionOrder.Version;
import io.rondo.verify.history.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides linearizability per row exactly, in O(n log n).
 *
 * <p>A plain write, the conditional writes that follow from it and the reads of their versions form a chain. Its
 * internal order is fixed, and no other operation fits inside it. So a row is linearizable if and only if each chain
 * respects real time, and no two chains must each precede the other. (A longer cycle of chains implies a cycle of
 * two: the chain with the earliest answer precedes every other chain of the cycle.)
 */
final class RegisterChecker {
    private final Findings findings;
    private final VersionOrder order;
    private final Map<Version, List<Operation>> readers = new HashMap<>();

    private RegisterChecker(List<Operation> operations, Findings findings) {
        this.findings = findings;
        this.order = new VersionOrder(operations, findings);
    }

    static void checkRegisters(List<Operation> operations, Findings findings) {
        new RegisterChecker(operations, findings).checkRows();
    }

    private void checkRows() {
        Map<String, List<Operation>> plainWritesByKey = new TreeMap<>();
        for (Operation operation : order.getExecuted()) {
            Request request = operation.request();
            for (String key : (request.isRead() ? operation.observed() : request.written()).keySet()) {
                List<Operation> plainWrites = plainWritesByKey.computeIfAbsent(key, _ -> new ArrayList<>());
                if (operation.mayHaveApplied() && request.expected().isEmpty()) {
                    plainWrites.add(operation);
                }
            }
            if (!operation.mayHaveApplied()) {
                VersionOrder.listReads(operation)
                        .forEach(version -> readers.computeIfAbsent(version, _ -> new ArrayList<>())
                                .add(operation));
            }
        }
        findings.countChecked(Promise.LINEARIZABILITY, order.getExecuted().size());
        plainWritesByKey.forEach(this::checkRow);
    }

    private void checkRow(String key, List<Operation> plainWrites) {
        List<Chain> chains = new ArrayList<>();
        plainWrites.forEach(write -> chains.add(buildChain(key, write)));
        chains.sort(Comparator.comparingLong(Chain::getFirstEndMicros));
        chains.addFirst(buildChain(key, null));

        // For each first answer time: of the chains up to that time, the one with the latest start.
        NavigableMap<Long, Chain> latestByFirstEnd = new TreeMap<>();
        Chain latest = chains.getFirst();
        for (Chain chain : chains) {
            Map.Entry<Long, Chain> earlier = latestByFirstEnd.lowerEntry(chain.getLastStartMicros());
            if (earlier != null
                    && chain.getFirstEndMicros() < earlier.getValue().getLastStartMicros()) {
                List<Long> evidence = new ArrayList<>(earlier.getValue().listBoundIds());
                evidence.addAll(chain.listBoundIds());
                findings.addViolation(
                        Promise.LINEARIZABILITY, "row " + key + " held a version after it was overwritten", evidence);
            }
            if (chain.getLastStartMicros() > latest.getLastStartMicros()) {
                latest = chain;
            }
            latestByFirstEnd.put(chain.getFirstEndMicros(), latest);
        }
    }

    /** Builds the chain from {@code plainWrite}, or from the initially absent row if it is null. */
    private Chain buildChain(String key, @Nullable Operation plainWrite) {
        Chain chain = new Chain(key, plainWrite == null);
        Operation writer = plainWrite;
        do {
            Version version = new Version(key, writer == null ? Request.ABSENT : writer.getId());
            if (writer != null) {
                chain.appendConcurrent(List.of(writer));
            }
            chain.appendConcurrent(readers.getOrDefault(version, List.of()));
            writer = order.findSuccessor(version);
        } while (writer != null);
        return chain;
    }

    private final class Chain {
        private final String key;
        private final boolean initial;
        private @Nullable Operation firstEnded;
        private @Nullable Operation lastStarted;

        Chain(String key, boolean initial) {
            this.key = key;
            this.initial = initial;
        }

        /** Appends operations that follow the whole chain, in any order among themselves. */
        void appendConcurrent(List<Operation> operations) {
            Operation predecessor = lastStarted;
            for (Operation operation : operations) {
                if (predecessor != null && operation.endMicros() < predecessor.startMicros()) {
                    findings.addViolation(
                            Promise.LINEARIZABILITY,
                            "row " + key + ": an operation ended before one that precedes it in version order started",
                            operation,
                            predecessor);
                }
                if (firstEnded == null || operation.endMicros() < firstEnded.endMicros()) {
                    firstEnded = operation;
                }
                if (operation.startMicros() > getLastStartMicros()) {
                    lastStarted = operation;
                }
            }
        }

        long getFirstEndMicros() {
            return initial || firstEnded == null ? Long.MIN_VALUE : firstEnded.endMicros();
        }

        long getLastStartMicros() {
            return lastStarted == null ? Long.MIN_VALUE : lastStarted.startMicros();
        }

        List<Long> listBoundIds() {
            return firstEnded == null || lastStarted == null
                    ? List.of()
                    : List.of(firstEnded.getId(), lastStarted.getId());
        }
    }
}
