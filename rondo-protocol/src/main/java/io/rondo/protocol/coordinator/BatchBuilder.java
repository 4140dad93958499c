package io.rondo.protocol.coordinator;

import java.util.ArrayList;
import java.util.List;

/** Collects the requests of one transaction up to its limits, with the read-only ones ahead of the writes. */
final class BatchBuilder {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_EXTRA_TOKENS = 1024;
    private static final int MAX_READ_ONLY_COMMANDS = 32;

    // The approximate processor time of a batch. See journal/hot-tokens.md.
    private static final long MICROS_PER_COMMAND = 3;
    private static final long MICROS_PER_EXTRA_TOKEN = 12;

    private final List<Request> requests;
    private final int maxCommandCount;
    private final long budgetMicros;
    private int byteCount;
    private int extraTokenCount;
    private int readOnlyCount;

    BatchBuilder(int maxCommandCount, long budgetMicros) {
        this.requests = new ArrayList<>(maxCommandCount);
        this.maxCommandCount = maxCommandCount;
        this.budgetMicros = budgetMicros;
    }

    boolean hasRoomFor(Request request) {
        return requests.size() < maxCommandCount
                && byteCount < MAX_BYTES
                && extraTokenCount < MAX_EXTRA_TOKENS
                && requests.size() * MICROS_PER_COMMAND + extraTokenCount * MICROS_PER_EXTRA_TOKEN < budgetMicros
                && readOnlyCount < MAX_READ_ONLY_COMMANDS
                && (requests.size() == readOnlyCount || request.command.isReadOnly() || !request.hasLimitedRead());
    }

    boolean hasReplicaSetsOf(Request request) {
        return requests.isEmpty() || requests.getFirst().hasReplicaSetsOf(request);
    }

    void add(Request request) {
        requests.add(request.command.isReadOnly() ? readOnlyCount++ : requests.size(), request);
        byteCount += request.encoded.length;
        extraTokenCount += request.command.getTokens().length - 1;
    }

    List<Request> getRequests() {
        return requests;
    }
}
