package io.rondo.protocol.recovery;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import org.jspecify.annotations.Nullable;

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
    long getRecoveryDelayMicros(TxnId id, @Nullable TxnState txn, Shards shards) {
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
        if (txn != null
                && isSlowWithoutFault(txn)
                && ageMicros < 2 * settings.limits().minStallMicros()
                && !failureDetector.isCoordinatorUnreachable(id)) {
            queueMicros = Math.max(queueMicros, settings.limits().minStallMicros());
        }
        return queueMicros + timeoutMicros * (rank + (isOverdue ? 0 : TIMEOUTS_BEFORE_PREEMPTING));
    }

    /** A replica may defer its vote on a transaction over several tokens, and a large batch makes its coordinator lag. */
    private static boolean isSlowWithoutFault(TxnState txn) {
        Definition definition = txn.getDefinition();
        return definition != null
                && definition.tokens().length > 1
                && (txn.getAccepted() == null || definition.commands().size() > 1);
    }
}
