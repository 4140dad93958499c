package io.rondo.protocol.coordinator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Collects the requests of one transaction up to its limits, with the read-only ones ahead of the writes. */
final class BatchBuilder {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_TOKENS = 1024;

    // The approximate processor time of a batch. See journal/hot-tokens.md.
    private static final long MICROS_PER_COMMAND = 3;
    private static final long MICROS_PER_SNAPSHOT = 28;
    private static final long MICROS_PER_TOKEN = 12;

    private final List<Request> requests;
    private final int maxCommandCount;
    private final long budgetMicros;
    private int byteCount;
    /** The distinct tokens of the multi-token commands. */
    private LongSet tokens = LongSets.emptySet();

    private int readOnlyCount;
    private OptionalLong anchorToken = OptionalLong.empty();

    BatchBuilder(int maxCommandCount, long budgetMicros) {
        this.requests = new ArrayList<>(maxCommandCount);
        this.maxCommandCount = maxCommandCount;
        this.budgetMicros = budgetMicros;
    }

    boolean hasRoomFor(Request request) {
        return requests.size() < maxCommandCount
                && byteCount < MAX_BYTES
                && tokens.size() < MAX_TOKENS
                && requests.size() * MICROS_PER_COMMAND
                                + readOnlyCount * MICROS_PER_SNAPSHOT
                                + tokens.size() * MICROS_PER_TOKEN
                        < budgetMicros
                && (requests.size() == readOnlyCount || request.command.isReadOnly() || !request.hasLimitedRead());
    }

    boolean hasReplicaSetsOf(Request request) {
        return requests.isEmpty() || requests.getFirst().hasReplicaSetsOf(request);
    }

    /** A transaction has one anchor, whose outage would block the row of another drop in its batch. */
    boolean acceptsAnchor(OptionalLong token) {
        return token.isEmpty() || anchorToken.isEmpty() || token.equals(anchorToken);
    }

    void add(Request request, OptionalLong requestAnchorToken) {
        anchorToken = anchorToken.isPresent() ? anchorToken : requestAnchorToken;
        requests.add(request.command.isReadOnly() ? readOnlyCount++ : requests.size(), request);
        byteCount += request.encoded.length;
        if (request.command.getTokens().length > 1 && maxCommandCount > 1) {
            tokens = tokens.isEmpty() ? new LongOpenHashSet() : tokens;
            tokens.addAll(LongArrayList.wrap(request.command.getTokens()));
        }
    }

    List<Request> getRequests() {
        return requests;
    }
}
