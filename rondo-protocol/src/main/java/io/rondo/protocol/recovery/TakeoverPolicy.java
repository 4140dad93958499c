package io.rondo.protocol.recovery;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;

/** Decides when a replica stops waiting for the coordinator of a transaction, and does its work. */
public final class TakeoverPolicy {
    private static final int TIMEOUTS_BEFORE_PREEMPTING = 6;
    private static final int TIMEOUTS_BEFORE_PREEMPTING_LAGGING = 2;

    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;

    public TakeoverPolicy(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
    }

    /** A substitute for such a coordinator would repeat its messages, and be no faster. */
    boolean isCoordinatorExecuting(TxnId id, long token) {
        Shards shards = ring.getShards(ring.getRange(token));
        return !failureDetector.isCoordinatorUnreachable(id)
                && !roundTrips.isLagging(id.getNodeId(), shards)
                && scheduler.getClusterMicros() - Timestamp.toClusterMicros(id.micros())
                        < settings.getProposalLifetimeMicros();
    }

    /** How long after the start of a wait this replica recovers {@code id}. The replicas take turns by rank. */
    long getRecoveryDelayMicros(TxnId id, Shards shards) {
        long timeoutMicros = roundTrips.getTimeoutMicros(shards);
        // A lagging coordinator's transaction is often old before anything waits for it, so its age counts.
        long ageMicros = scheduler.getClusterMicros() - Timestamp.toClusterMicros(id.micros());
        boolean isOverdue = failureDetector.isCoordinatorUnreachable(id)
                || ageMicros >= settings.requestTimeoutMicros()
                || (roundTrips.isLagging(id.getNodeId(), shards)
                        && ageMicros >= TIMEOUTS_BEFORE_PREEMPTING_LAGGING * timeoutMicros);
        int candidates = failureDetector.getLiveMask(shards) & ~shards.getBit(id.getNodeId());
        int rank = Integer.bitCount(candidates & (shards.getBit(self.getNodeId()) - 1));
        long queueMicros = ageMicros < settings.requestTimeoutMicros()
                ? failureDetector.getExplainedSilenceMicros(id.getNodeId())
                : 0;
        return queueMicros + timeoutMicros * (rank + (isOverdue ? 0 : TIMEOUTS_BEFORE_PREEMPTING));
    }
}
