package io.rondo.protocol.coordinator;

import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.RoundTrips;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queues of contended multi-token commands. Commands that are connected by shared tokens converge in one queue. Unconnected
 * ones use different queues, because a batch waits for the dependencies of all its commands, and would merge their chains.
 */
final class BatchQueues {
    /** Bounds the batches in flight while a burst has not yet connected its tokens. Further groups of tokens share a queue. */
    private static final int SHARED_QUEUE_COUNT = 8;

    /** The further queues serve replica sets that are much faster or slower than those of all earlier ones. */
    private static final int QUEUE_COUNT = SHARED_QUEUE_COUNT + 3;

    private static final int MAX_TIMEOUT_RATIO = 4;

    private static final int NO_QUEUE = Integer.MAX_VALUE;

    private final RoundTrips roundTrips;
    private final List<CommandQueue> queues;

    /** For each token, the commands in {@link #queues} and the extended claims. */
    private final Long2IntOpenHashMap claimCounts = new Long2IntOpenHashMap();

    /** For each claimed token, the queue of its last command, if it had one. */
    private final Long2IntMap queueIndexes = new Long2IntOpenHashMap();

    /** For each queue, the number of its entries in {@link #queueIndexes}. */
    private final int[] tokenCounts = new int[QUEUE_COUNT];

    /** For each queue, the slowest replica set of its last command. */
    private final @Nullable Shards[] lastShards = new Shards[QUEUE_COUNT];

    BatchQueues(Batcher batcher) {
        roundTrips = batcher.roundTrips;
        queues = Stream.generate(() -> new CommandQueue(batcher, 0, true))
                .limit(QUEUE_COUNT)
                .toList();
        queueIndexes.defaultReturnValue(NO_QUEUE);
    }

    int getWaitingCount() {
        int waitingCount = 0;
        for (int index = 0; index < QUEUE_COUNT; index++) {
            waitingCount += queues.get(index).getWaitingCount();
        }
        return waitingCount;
    }

    int getClaimedTokenCount() {
        return claimCounts.size();
    }

    boolean hasUnusedQueue() {
        return IntStream.of(tokenCounts).limit(SHARED_QUEUE_COUNT).anyMatch(tokenCount -> tokenCount == 0);
    }

    boolean containsQueue(CommandQueue queue) {
        return queues.contains(queue);
    }

    int getClaimCount(long token) {
        return claimCounts.get(token);
    }

    boolean isClaimed(long token) {
        return claimCounts.containsKey(token);
    }

    /** Claims the tokens of {@code request}. The caller releases them when the request leaves its queue. */
    void addRequest(Request request, Shards slowestShards) {
        long[] tokens = request.command.getTokens();
        int queueIndex = selectQueueIndex(tokens, slowestShards);
        lastShards[queueIndex] = slowestShards;
        addClaims(tokens);
        for (long token : tokens) {
            tokenCounts[queueIndex]++;
            decrementTokenCount(queueIndexes.put(token, queueIndex));
        }
        queues.get(queueIndex).addRequest(request);
    }

    void addClaims(long[] tokens) {
        for (long token : tokens) {
            claimCounts.addTo(token, 1);
        }
    }

    void releaseClaims(long[] tokens) {
        for (long token : tokens) {
            if (claimCounts.addTo(token, -1) == 1) {
                claimCounts.remove(token);
                decrementTokenCount(queueIndexes.remove(token));
            }
        }
    }

    /** The lowest index of a queue that has one of {@code tokens}, or else that of the compatible queue with the fewest tokens. */
    private int selectQueueIndex(long[] tokens, Shards shards) {
        int queueIndex = NO_QUEUE;
        for (long token : tokens) {
            queueIndex = Math.min(queueIndex, queueIndexes.get(token));
        }
        if (queueIndex != NO_QUEUE) {
            return queueIndex;
        }
        long timeoutMicros = roundTrips.getTimeoutMicros(shards);
        for (int index = 0; index < QUEUE_COUNT && (index < SHARED_QUEUE_COUNT || queueIndex == NO_QUEUE); index++) {
            if ((queueIndex == NO_QUEUE || tokenCounts[index] < tokenCounts[queueIndex])
                    && isCompatible(index, timeoutMicros)) {
                queueIndex = index;
            }
        }
        return queueIndex == NO_QUEUE ? 0 : queueIndex;
    }

    /** Whether a queue is unused, or its replicas are about as fast as those with {@code timeoutMicros}. */
    private boolean isCompatible(int queueIndex, long timeoutMicros) {
        Shards shards = lastShards[queueIndex];
        if (shards == null || tokenCounts[queueIndex] == 0) {
            return true;
        }
        long queueTimeoutMicros = roundTrips.getTimeoutMicros(shards);
        return queueTimeoutMicros <= MAX_TIMEOUT_RATIO * timeoutMicros
                && timeoutMicros <= MAX_TIMEOUT_RATIO * queueTimeoutMicros;
    }

    private void decrementTokenCount(int queueIndex) {
        if (queueIndex != NO_QUEUE) {
            tokenCounts[queueIndex]--;
        }
    }
}
