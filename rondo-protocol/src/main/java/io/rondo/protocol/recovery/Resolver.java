package io.rondo.protocol.recovery;

import io.rondo.protocol.Settings;
import io.rondo.protocol.execution.OutcomeReplicator;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.Refusal;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.FlowControl;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Unblocks waiters. It first asks the replicas for a decision, which disturbs nobody. It recovers the transaction once the
 * coordinator is suspected or has had ample time, staggered by rank and with random backoff. It acts only when called, so
 * a transaction that nobody waits for costs nothing.
 *
 * <p>Its traffic is bounded whatever the backlog: requests pass through an {@link AttemptWindow}, and of the committed
 * transactions on a token only the lowest is executed, whose outcome then starts the next.
 */
public final class Resolver {
    private static final int TIMEOUTS_BEFORE_PREEMPTING = 6;
    private static final int TIMEOUTS_BEFORE_PREEMPTING_LAGGING = 2;
    private static final int TIMEOUTS_PER_RECOVERY = 3;
    private static final int ATTEMPTS_BEFORE_SUBSTITUTING = 2;

    private final class Resolution {
        final TxnId id;
        final long startMicros = scheduler.getNowMicros();
        final AttemptWindow.Task task;

        /** The tokens on which the transaction has become the lowest, each of which restarted the backoff once. */
        final LongSet advancedTokens = new LongArraySet(0);

        /** The token on which it was last awaited. */
        long token;

        long lastCallMicros;
        long nextFetchMicros;
        long nextRecoveryMicros;
        long highestRound;
        int fetchCount;
        int recoveryCount;
        int executableCount;
        boolean hasSeenNoRecord;
        boolean isCoordinatorWaiting;
        boolean isAbandoned;
        boolean isCommitted;
        boolean hasWholeOutcome;

        @Nullable
        Definition definition;

        @Nullable
        Recovery recovery;

        Scheduler.Timer expiry = Scheduler.Timer.NONE;

        Resolution(TxnId id, long token) {
            this.id = id;
            this.token = token;
            // Each replica starts a backlog with other tokens, or all would compete for the same transactions.
            NodeSet voters = getShards().voters();
            int rank = Math.floorMod(token + voters.indexOf(self.getNodeId()), voters.size());
            long priorityMicros = id.micros() + rank * settings.requestTimeoutMicros();
            this.task = window.createTask(priorityMicros, () -> makeAttempt(this));
        }

        Shards getShards() {
            return ring.getShards(ring.getRange(token));
        }
    }

    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final Retransmitter retransmitter;
    private final FlowControl flowControl;
    private final Outbox outbox;
    private final Observer observer;
    private final RandomGenerator random;
    private final ReplicaState state;

    private final OutcomeReplicator replicator;
    private final Consumer<Commit> executor;
    private final AttemptWindow window;
    private final Map<TxnId, Resolution> resolutions = new HashMap<>();

    public Resolver(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            Retransmitter retransmitter,
            FlowControl flowControl,
            Outbox outbox,
            Observer observer,
            RandomGenerator random,
            ReplicaState state,
            OutcomeReplicator replicator,
            Consumer<Commit> executor) {

        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.retransmitter = retransmitter;
        this.flowControl = flowControl;
        this.outbox = outbox;
        this.observer = observer;
        this.random = random;
        this.state = state;

        this.replicator = replicator;
        this.executor = executor;
        this.window = new AttemptWindow(scheduler, 4 * settings.minRetryMicros());
    }

    public void resolveTransaction(TxnId id, long token) {
        TxnState txn = state.findTxn(id);
        TokenEntry entry = txn == null ? null : txn.findEntry(token);
        if (entry == null && state.hasApplied(id, token)) {
            return;
        }
        if (txn != null && entry != null && (entry.isApplied() || entry.getOutcome() != null)) {
            // The learner is already waiting for the predecessor, if anything.
            if (entry.isApplied() && txn.getUnreplicatedOutcome() != null) {
                Resolution resolution = trackTransaction(id, token);
                resolution.isCommitted = true;
                resolution.hasWholeOutcome = true;
                requestIfDue(resolution);
            }
            return;
        }
        Resolution resolution = trackTransaction(id, token);
        resolution.isCommitted |= txn != null && txn.isCommitted();
        requestIfDue(resolution);
    }

    /** Helps the coordinator of {@code definition}, whose own ballot can no longer succeed or whose outcome is overdue. */
    public void resolveOwn(Definition definition, boolean isCommitted) {
        Resolution resolution = trackTransaction(definition.id(), definition.tokens()[0]);
        resolution.definition = definition;
        resolution.isCoordinatorWaiting = true;
        resolution.isCommitted |= isCommitted;
        requestIfDue(resolution);
    }

    /** Recovers {@code definition} for its coordinator, which has not committed it and never will. */
    public void resolveAbandoned(Definition definition) {
        Resolution resolution = trackTransaction(definition.id(), definition.tokens()[0]);
        if (!resolution.isAbandoned) {
            resolution.isAbandoned = true;
            resolution.nextRecoveryMicros = 0;
            resolution.recovery = null;
        }
        resolveOwn(definition, false);
    }

    public void onPromise(Address sender, Promise promise) {
        Resolution resolution = resolutions.get(promise.id());
        if (resolution == null
                || resolution.recovery == null
                || !resolution.recovery.getBallot().equals(promise.ballot())) {
            return;
        }
        if (promise.definition() != null) {
            // Votes on the other tokens matter, and only replies to a request with the definition may be counted.
            resolution.definition = promise.definition();
            startRecovery(promise.id(), promise.definition().tokens(), resolution);
        } else {
            announceDecision(resolution, resolution.recovery.countPromise(sender.nodeId(), promise));
        }
    }

    public void onAccepted(Address sender, Accepted accepted) {
        Resolution resolution = resolutions.get(accepted.id());
        if (resolution != null && resolution.recovery != null) {
            announceDecision(resolution, resolution.recovery.countAcceptance(sender.nodeId(), accepted));
        }
    }

    public void onRefusal(Refusal refusal) {
        Resolution resolution = resolutions.get(refusal.id());
        if (resolution != null && refusal.reason() instanceof Refusal.Preempted reason) {
            resolution.highestRound = Math.max(resolution.highestRound, reason.promisedRound());
        } else if (resolution != null && refusal.reason() instanceof Refusal.NoRecord) {
            resolution.hasSeenNoRecord = true;
        }
    }

    /** Handles a {@link Commit}, {@link Invalidate} or {@link Outcome}, whoever made it. */
    public void onDecision(Message.ForTransaction decision) {
        Resolution resolution = resolutions.isEmpty() ? null : resolutions.get(decision.id());
        if (resolution == null) {
            return;
        }
        resolution.recovery = null;
        boolean isWholeOutcome = decision instanceof StoreOutcome;
        if (decision instanceof Commit || isWholeOutcome) {
            if (isWholeOutcome ? resolution.hasWholeOutcome : resolution.isCommitted) {
                return;
            }
            resolution.isCommitted = true;
            resolution.hasWholeOutcome = isWholeOutcome;
            resolution.task.reset();
        } else if (decision instanceof OutcomeReplicated && !resolution.hasWholeOutcome) {
            return;
        } else {
            removeResolution(resolution);
        }
        scheduler.defer(() -> advanceTokens(decision.tokens()));
    }

    /** Continues at once with the lowest committed transaction of each token on which any transaction is awaited. */
    private void advanceTokens(long[] tokens) {
        for (long token : tokens) {
            TokenState tokenState = state.findToken(token);
            TokenEntry lowest = tokenState == null ? null : tokenState.findLowestCommitted();
            if (lowest != null
                    && lowest.getOutcome() == null
                    && !isCoordinatorExecuting(lowest.getTxn().getId(), token)
                    && isAwaited(lowest.getTokenState())
                    && findBlockers(lowest.getTxn().getId()).isEmpty()) {
                Resolution resolution = trackTransaction(lowest.getTxn().getId(), token);
                resolution.isCommitted = true;
                if (resolution.advancedTokens.add(token)) {
                    resolution.nextFetchMicros = 0;
                    resolution.fetchCount = 0;
                    resolution.task.reset();
                    resolution.task.request();
                }
            }
        }
    }

    /** A substitute for such a coordinator would repeat its messages, and be no faster. */
    private boolean isCoordinatorExecuting(TxnId id, long token) {
        Shards shards = ring.getShards(ring.getRange(token));
        return !failureDetector.isCoordinatorUnreachable(id)
                && !roundTrips.isLagging(id.getNodeId(), shards)
                && scheduler.getClusterMicros() - Timestamp.toClusterMicros(id.micros())
                        < settings.getProposalLifetimeMicros();
    }

    private boolean isAwaited(TokenState token) {
        for (TokenEntry entry = token.getFirstPending(); entry != null; entry = entry.getNextPending()) {
            if (resolutions.containsKey(entry.getTxn().getId())) {
                return true;
            }
        }
        return false;
    }

    private Resolution trackTransaction(TxnId id, long token) {
        Resolution resolution = resolutions.get(id);
        if (resolution == null) {
            resolution = new Resolution(id, token);
            resolutions.put(id, resolution);
            scheduleExpiry(resolution);
            failureDetector.probeNode(id.getNodeId());
        }
        resolution.token = token;
        resolution.lastCallMicros = scheduler.getNowMicros();
        return resolution;
    }

    private void removeResolution(Resolution resolution) {
        resolution.expiry.cancel();
        resolution.task.reset();
        resolutions.remove(resolution.id);
    }

    private void requestIfDue(Resolution resolution) {
        if (!isDue(resolution)) {
            return;
        }
        List<TxnRef> blockers = findBlockers(resolution.id);
        if (blockers.isEmpty()) {
            resolution.task.request();
            return;
        }
        postponeFetch(resolution);
        scheduler.defer(() -> blockers.forEach(ref -> resolveTransaction(ref.id(), ref.token())));
    }

    /** What this replica must apply or see decided before it can apply {@code id}, if that is committed. */
    private List<TxnRef> findBlockers(TxnId id) {
        TxnState txn = state.findTxn(id);
        if (txn == null || !txn.isCommitted() || txn.getUnreplicatedOutcome() != null) {
            return List.of();
        }
        List<TxnRef> blockers = new ArrayList<>(0);
        Commit commit = txn.getCommit();
        for (TokenEntry entry : txn.getEntries()) {
            TokenState token = entry.getTokenState();
            TokenEntry lowest = token.getRange().isCurrent() ? token.findLowestCommitted() : null;
            if (lowest != null && txn.getTimestamp().isAfter(lowest.getTxn().getTimestamp())) {
                blockers.add(lowest.toRef());
            } else if (lowest != null && commit != null) {
                commit.dependencies().get(commit.definition().indexOf(token.getToken())).pending().stream()
                        .filter(other ->
                                state.isBlocking(token.getRange(), token.getToken(), other, txn.getTimestamp()))
                        .forEach(other -> blockers.add(new TxnRef(other, token.getToken())));
            }
        }
        return blockers;
    }

    private boolean isDue(Resolution resolution) {
        return !resolution.task.isQueued()
                && (scheduler.getNowMicros() >= resolution.nextFetchMicros || isRecoveryDue(resolution));
    }

    private boolean isRecoveryDue(Resolution resolution) {
        long nowMicros = scheduler.getNowMicros();
        return !resolution.isCommitted
                && nowMicros >= resolution.nextRecoveryMicros
                && (resolution.isCoordinatorWaiting
                        || nowMicros - resolution.startMicros
                                >= getRecoveryDelayMicros(resolution.id, resolution.getShards()));
    }

    /** Returns the time in which the answers should arrive. */
    private long makeAttempt(Resolution resolution) {
        Shards shards = resolution.getShards();
        TxnState txn = state.findTxn(resolution.id);
        if (txn != null && txn.getUnreplicatedOutcome() != null) {
            postponeFetch(resolution);
            replicator.replicate(txn.getUnreplicatedOutcome());
        } else if (scheduler.getNowMicros() >= resolution.nextFetchMicros) {
            postponeFetch(resolution);
            sendFetch(shards, new Fetch(resolution.token, List.of(resolution.id), Timestamp.ZERO, Timestamp.ZERO));
        }
        if (txn != null && txn.getCommit() != null) {
            if (++resolution.executableCount > ATTEMPTS_BEFORE_SUBSTITUTING
                    || !isCoordinatorExecuting(resolution.id, resolution.token)) {
                executor.accept(txn.getCommit());
            }
        } else if ((txn == null || !txn.isDecided()) && isRecoveryDue(resolution)) {
            recoverTransaction(resolution, txn);
        }
        return roundTrips.getTimeoutMicros(shards);
    }

    private void postponeFetch(Resolution resolution) {
        long timeoutMicros = roundTrips.getTimeoutMicros(resolution.getShards());
        resolution.nextFetchMicros =
                scheduler.getNowMicros() + retransmitter.getDelayMicros(timeoutMicros, resolution.fetchCount++);
    }

    void sendFetch(Shards shards, Fetch fetch) {
        observer.countEvent(Event.FETCH_SENT);
        boolean isOwnLoop = self.ownsRange(ring.getRange(fetch.token()));
        outbox.sendToVoters(
                shards,
                failureDetector.getLiveMask(shards) & ~(isOwnLoop ? shards.getBit(self.getNodeId()) : 0),
                fetch);
    }

    private long getRecoveryDelayMicros(TxnId id, Shards shards) {
        long timeoutMicros = roundTrips.getTimeoutMicros(shards);
        // A lagging coordinator's transaction is often old before anything waits for it, so its age counts.
        long ageMicros = scheduler.getClusterMicros() - Timestamp.toClusterMicros(id.micros());
        boolean isOverdue = failureDetector.isCoordinatorUnreachable(id)
                || ageMicros >= settings.requestTimeoutMicros()
                || (roundTrips.isLagging(id.getNodeId(), shards)
                        && ageMicros >= TIMEOUTS_BEFORE_PREEMPTING_LAGGING * timeoutMicros);
        int candidates = failureDetector.getLiveMask(shards) & ~shards.getBit(id.getNodeId());
        int rank = Integer.bitCount(candidates & (shards.getBit(self.getNodeId()) - 1));
        return timeoutMicros * (rank + (isOverdue ? 0 : TIMEOUTS_BEFORE_PREEMPTING));
    }

    private void recoverTransaction(Resolution resolution, @Nullable TxnState txn) {
        TxnId id = resolution.id;
        if (id.getEpoch() > ring.getEpoch()) {
            resolution.getShards().voters().stream().forEach(nodeId -> outbox.requestEpoch(nodeId, id.getEpoch()));
            return;
        }
        if (resolution.recovery != null && resolution.recovery.isAwaitingAnswers(resolution.hasSeenNoRecord)) {
            resolution.recovery.requestAcknowledgements();
            return;
        }
        if (txn != null) {
            resolution.highestRound =
                    Math.max(resolution.highestRound, txn.getPromised().round());
            resolution.definition = resolution.definition != null ? resolution.definition : txn.getDefinition();
        }
        startRecovery(
                id,
                resolution.definition != null ? resolution.definition.tokens() : new long[] {resolution.token},
                resolution);
    }

    private void startRecovery(TxnId id, long[] knownTokens, Resolution resolution) {
        // A transaction that committed left evidence of that in every shard, so forced ranges can be left out.
        long[] tokens = ring.getRetainedTokens(id, knownTokens);
        if (tokens.length == 0) {
            return;
        }
        long timeoutMicros = roundTrips.getTimeoutMicros(ring.getShards(tokens, id.getEpoch()));
        long backoffMicros =
                retransmitter.getDelayMicros(TIMEOUTS_PER_RECOVERY * timeoutMicros, resolution.recoveryCount++);
        resolution.nextRecoveryMicros = scheduler.getNowMicros() + backoffMicros + random.nextLong(backoffMicros);
        long origin = TxnId.createOrigin(self.getNodeId(), self.getIncarnation(), 0);
        Ballot ballot = new Ballot(++resolution.highestRound, origin, self.createSequence());
        resolution.recovery = new Recovery(
                settings,
                ring,
                scheduler,
                flowControl,
                outbox,
                observer,
                new Recover(id, tokens, ballot, resolution.definition),
                resolution.hasSeenNoRecord,
                resolution.isAbandoned);
        resolution.recovery.start();
    }

    private void announceDecision(Resolution resolution, Message.@Nullable ForTransaction decision) {
        if (decision != null) {
            resolution.recovery = null;
            outbox.broadcast(decision);
            outbox.deliverDecision(decision);
        }
    }

    private void scheduleExpiry(Resolution resolution) {
        long lifetimeMicros = settings.requestTimeoutMicros();
        resolution.expiry = scheduler.schedule(lifetimeMicros, () -> {
            if (scheduler.getNowMicros() - resolution.lastCallMicros >= lifetimeMicros) {
                removeResolution(resolution);
            } else {
                scheduleExpiry(resolution);
            }
        });
    }
}
