package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import java.util.IdentityHashMap;

/**
 * Refuses new requests at once while a standing queue waits for congested replicas. Holding them until they expire would
 * cost the processor time that the others need. A burst or a short stall refuses nothing. The metadata partition is
 * exempt, because adding nodes needs it. See journal/overload.md.
 */
public final class LoadShedder {
    /** Twice a {@link RequestWindow}, so that requests are waiting whenever a window opens. */
    private static final int MAX_STANDING_COUNT = 2 * RequestWindow.MAX_CAPACITY;

    private static final long NEVER = Long.MAX_VALUE;

    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final FlowControl flowControl;
    private final BackoffSource backoffSource;
    /** A window opens with each pong, so its state when a request arrives says little. Empty without a queue. */
    private final IdentityHashMap<Shards, Long> lastCongestedMicros = new IdentityHashMap<>();

    private long queuedSinceMicros = NEVER;

    public LoadShedder(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            FlowControl flowControl,
            BackoffSource backoffSource) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.flowControl = flowControl;
        this.backoffSource = backoffSource;
    }

    /** Whether a request must wait for room at the {@code shards} of {@code token}. */
    public boolean shouldHold(long token, Shards shards) {
        boolean isCongested = flowControl.isCongested(shards, token);
        if (isCongested && queuedSinceMicros != NEVER) {
            lastCongestedMicros.put(shards, scheduler.getNowMicros());
            if (isReplica(shards)) {
                backoffSource.recordCongestion();
            }
        }
        return isCongested;
    }

    /** Whether to refuse a request on {@code token} that would join {@code unansweredCount} others. */
    public boolean shouldRefuse(long token, int unansweredCount) {
        if (unansweredCount < MAX_STANDING_COUNT / 2) {
            queuedSinceMicros = NEVER;
            if (!lastCongestedMicros.isEmpty()) {
                lastCongestedMicros.clear();
            }
            return false;
        }
        long nowMicros = scheduler.getNowMicros();
        queuedSinceMicros = Math.min(queuedSinceMicros, nowMicros);
        long thresholdMicros = nowMicros - settings.requestTimeoutMicros() / 3;
        if (unansweredCount < MAX_STANDING_COUNT
                || queuedSinceMicros > thresholdMicros
                || token == Ranges.METADATA_TOKEN) {
            return false;
        }
        // A range without a majority is unavailable, not overloaded.
        Shards shards = ring.getShards(ring.getRange(token));
        boolean isOverloaded = lastCongestedMicros.getOrDefault(shards, Long.MIN_VALUE) > thresholdMicros
                && !failureDetector.isMajorityLost(shards, 0);
        if (isOverloaded && isReplica(shards)) {
            backoffSource.recordRefusal();
        }
        return isOverloaded;
    }

    private boolean isReplica(Shards shards) {
        return shards.getBit(self.getNodeId()) != 0;
    }
}
