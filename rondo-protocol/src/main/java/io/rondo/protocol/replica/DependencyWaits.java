package io.rondo.protocol.replica;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Suspends work until the rows of a token include its dependencies, and has blockers resolved when that takes long. */
public final class DependencyWaits {
    /** Makes a blocked token advance. Calls repeat while it stays blocked. */
    public interface Unblocker {
        void resolveTransaction(TxnId id, long token);

        void fetchThrough(RangeState range, long token, Timestamp frontier);

        Verdict getVerdict(TxnId id, long token);
    }

    /** What the coordinator of a pending transaction has reported, or what its silence shows. */
    public enum Verdict {
        UNKNOWN,
        PROGRESSING,
        STUCK
    }

    /** Receives true when the wait is over, or false if this replica fell behind or the deadline passed. */
    @FunctionalInterface
    public interface Continuation {
        void resume(boolean isSatisfied);
    }

    private static final int MAX_AGE_IN_TIMEOUTS = 3;

    /** Dependency sets of this size are nearly equal on one token, so their waits take turns in resolving them. */
    private static final int LARGE_DEPENDENCY_COUNT = 16;

    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final Retransmitter retransmitter;
    private final ReplicaState state;
    private final Unblocker unblocker;
    private final Long2ObjectMap<TokenWaits> waitsByToken = new Long2ObjectOpenHashMap<>();

    public DependencyWaits(
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            RoundTrips roundTrips,
            Retransmitter retransmitter,
            ReplicaState state,
            Unblocker unblocker) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.retransmitter = retransmitter;
        this.state = state;
        this.unblocker = unblocker;
    }

    /**
     * Whether the frontier is reached, and each pending transaction is applied, invalid, or committed above
     * {@code bound}. A read has no bound.
     */
    public boolean isSatisfied(RangeState range, long token, Dependencies dependencies, @Nullable Timestamp bound) {
        if (!range.isCurrent() || !state.hasReached(range, token, dependencies.frontier())) {
            return false;
        }
        for (int index = 0; index < dependencies.pending().size(); index++) {
            if (state.isBlocking(range, token, dependencies.pending().get(index), bound)) {
                return false;
            }
        }
        return true;
    }

    /** Resumes {@code continuation} once {@link #isSatisfied} holds, which may be before this call returns. */
    public void await(
            RangeState range,
            long token,
            Dependencies dependencies,
            @Nullable Timestamp bound,
            Continuation continuation) {
        if (!range.isCurrent() || isSatisfied(range, token, dependencies, bound)) {
            continuation.resume(range.isCurrent());
            return;
        }
        Wait wait = new Wait(range, token, dependencies, bound, continuation);
        waitsByToken
                .computeIfAbsent(token, _ -> new TokenWaits(state.getFrontier(range, token)))
                .waits
                .add(wait);
        // What has been missing for several timeouts is not on its way. A busy token's blockers are often older than
        // one.
        long timeoutMicros = wait.getTimeoutMicros();
        long ageMicros = scheduler.getClusterMicros() - Timestamp.toClusterMicros(wait.getOldestBlockerMicros());
        wait.retry.schedule(timeoutMicros, MAX_AGE_IN_TIMEOUTS * timeoutMicros - ageMicros);
    }

    Verdict getVerdict(TxnId id, long token) {
        return unblocker.getVerdict(id, token);
    }

    boolean isAwaited(long token) {
        return waitsByToken.containsKey(token);
    }

    /** Whether something waits on {@code token}, and has seen its frontier rise within the last timeout. */
    public boolean isAdvancing(long token) {
        TokenWaits group = waitsByToken.get(token);
        return group != null && scheduler.getNowMicros() < group.advancingUntilMicros;
    }

    /** Notes that a transaction on {@code token} was decided or applied. */
    public void wake(long token) {
        TokenWaits group = waitsByToken.get(token);
        if (group == null) {
            return;
        }
        RangeState range = group.waits.getLast().range;
        Timestamp frontier = state.getFrontier(range, token);
        // On a hot token, most of thousands of waits are for later links of the chain.
        long reachedMicros =
                range.isCurrent() ? Math.max(frontier.micros(), range.getCompleteMicros(token)) : Long.MAX_VALUE;
        group.waits.removeIf(wait -> wait.dependencies.frontier().micros() <= reachedMicros && wait.finishIfDone());
        if (group.waits.isEmpty()) {
            waitsByToken.remove(token);
        } else if (frontier.isAfter(group.lastFrontier)) {
            group.lastFrontier = frontier;
            group.advancingUntilMicros =
                    scheduler.getNowMicros() + group.waits.getLast().getTimeoutMicros();
        }
    }

    private static final class TokenWaits {
        final SequencedSet<Wait> waits = new LinkedHashSet<>(4);
        Timestamp lastFrontier;
        long advancingUntilMicros;
        long nextLargeResolutionMicros;

        TokenWaits(Timestamp frontier) {
            this.lastFrontier = frontier;
        }
    }

    private final class Wait {
        final RangeState range;
        final long token;
        final Dependencies dependencies;
        final @Nullable Timestamp bound;
        final Continuation continuation;
        final long deadlineMicros;
        final Retransmitter.Retry retry = retransmitter.createRetry(this::onTimeout);
        boolean isExpired;
        boolean isFinished;

        Wait(
                RangeState range,
                long token,
                Dependencies dependencies,
                @Nullable Timestamp bound,
                Continuation continuation) {
            this.range = range;
            this.token = token;
            this.dependencies = dependencies;
            this.bound = bound;
            this.continuation = continuation;
            // If a transaction's wait ended before its proposal, each link of a long chain would need a round trip.
            this.deadlineMicros = bound == null
                    ? scheduler.getNowMicros() + settings.requestTimeoutMicros()
                    : scheduler.getNowMicros() + settings.getProposalLifetimeMicros();
        }

        boolean finishIfDone() {
            boolean isSatisfied = isSatisfied(range, token, dependencies, bound);
            if (isSatisfied || isExpired || !range.isCurrent()) {
                isFinished = true;
                retry.cancel();
                scheduler.defer(() -> continuation.resume(isSatisfied && range.isCurrent()));
            }
            return isFinished;
        }

        void onTimeout() {
            isExpired = scheduler.getNowMicros() >= deadlineMicros;
            TokenWaits group = waitsByToken.get(token);
            if (finishIfDone()) {
                group.waits.remove(this);
                if (group.waits.isEmpty()) {
                    waitsByToken.remove(token);
                }
                return;
            }
            // While the token advances, committed blockers are only queued, and resolving them would add to the load.
            boolean isAdvancing = isAdvancing(token);
            if (isAdvancing) {
                retry.cancel();
            }
            retry.schedule(isAdvancing ? group.advancingUntilMicros - scheduler.getNowMicros() : getTimeoutMicros());
            if (dependencies.pending().size() < LARGE_DEPENDENCY_COUNT) {
                resolveBlockers(isAdvancing);
            } else if (scheduler.getNowMicros() >= group.nextLargeResolutionMicros) {
                group.nextLargeResolutionMicros = scheduler.getNowMicros() + getTimeoutMicros() / 4;
                resolveBlockers(isAdvancing);
            }
        }

        void resolveBlockers(boolean isAdvancing) {
            for (TxnId id : dependencies.pending()) {
                TxnState txn = state.findTxn(id, token);
                if (state.isBlocking(range, token, id, bound)
                        && !(isAdvancing && txn != null && (txn.isCommitted() || txn.getOrder() != null))) {
                    unblocker.resolveTransaction(id, token);
                }
            }
            if (!isAdvancing && !state.hasReached(range, token, dependencies.frontier())) {
                unblocker.fetchThrough(range, token, dependencies.frontier());
            }
        }

        long getTimeoutMicros() {
            return roundTrips.getTimeoutMicros(ring.getShards(range.getIndex()));
        }

        long getOldestBlockerMicros() {
            long micros = state.hasReached(range, token, dependencies.frontier())
                    ? Long.MAX_VALUE / 2
                    : dependencies.frontier().micros();
            for (TxnId id : dependencies.pending()) {
                micros = state.isBlocking(range, token, id, bound) ? Math.min(micros, id.micros()) : micros;
            }
            return micros;
        }
    }
}
