package io.rondo.protocol.coordinator;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.backup.VoteHold;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.replica.MemoryGuard;
import io.rondo.protocol.replica.StorageGuard;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.BackoffSource;
import io.rondo.protocol.runtime.CongestionQueues;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.FlowControl;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.LoadShedder;
import io.rondo.protocol.runtime.ResumeGuard;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Admits client commands, puts each into the {@link CommandQueue} of its first token, and knows when one may start. */
public final class Batcher {

    /** Commands wait while a token has this many overdue transactions, whose backlog they could only lengthen. */
    private static final int MAX_OVERDUE_TXNS = 4;

    final Settings settings;
    private final Ring ring;
    final Scheduler scheduler;
    final FailureDetector failureDetector;
    final RoundTrips roundTrips;
    final FlowControl flowControl;
    final Observer observer;
    private final Journal journal;
    private final RowStore rowStore;
    final LongSupplier schemaFence;
    private final ResumeGuard resumeGuard;
    private final VoteHold voteHold;
    final CongestionQueues congestionQueues;
    final Coordinator coordinator;
    final TokenClaims claims = new TokenClaims();
    final ByteWindow byteWindow;
    final ConflictWindow conflictWindow = new ConflictWindow(this);
    private final ReplicaState state;
    private final LoadShedder shedder;
    private final MemoryGuard memoryGuard;
    private final Long2ObjectMap<CommandQueue> singleTokenQueues = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<CommandQueue> multiTokenQueues = new Long2ObjectOpenHashMap<>();
    private long createdQueueCount;
    private int requestCount;

    public Batcher(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            FlowControl flowControl,
            Observer observer,
            Journal journal,
            RowStore rowStore,
            LongSupplier schemaFence,
            ResumeGuard resumeGuard,
            VoteHold voteHold,
            BackoffSource backoffSource,
            CongestionQueues congestionQueues,
            ReplicaState state,
            Coordinator coordinator) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.flowControl = flowControl;
        this.observer = observer;
        this.journal = journal;
        this.rowStore = rowStore;
        this.schemaFence = schemaFence;
        this.resumeGuard = resumeGuard;
        this.voteHold = voteHold;
        this.congestionQueues = congestionQueues;
        this.state = state;
        this.coordinator = coordinator;
        this.shedder = new LoadShedder(self, settings, ring, scheduler, failureDetector, flowControl, backoffSource);
        this.memoryGuard = new MemoryGuard(self, settings, ring, scheduler, state);
        this.byteWindow = new ByteWindow(settings, scheduler);
    }

    public void submit(Command command, Callback<byte[]> callback) {
        long token = command.getTokens()[0];
        boolean isMultiToken = command.getTokens().length > 1;
        CommandQueue queue = getQueues(isMultiToken).get(token);
        // A hot token may fill only part of the capacity, which leaves room for the others.
        int usedCount = requestCount
                + ((queue == null ? 0 : queue.getWaitingCount())
                                + (isMultiToken ? conflictWindow.getWaitingCount() : 0))
                        / 3;
        if (usedCount >= settings.maxRequests()
                || (queue == null
                        && shedder.shouldRefuse(
                                token,
                                singleTokenQueues.size() + multiTokenQueues.size() + conflictWindow.getWaitingCount()))
                || coordinator.isFull(token)
                || memoryGuard.isStalledAndFull(token)
                || StorageGuard.isBacklogged(journal)) {
            observer.failRequest(callback, Failure.OVERLOADED);
            return;
        }
        requestCount++;
        Request request = new Request(command, callback, scheduler.getNowMicros());
        if (isMultiToken) {
            conflictWindow.submit(request);
        } else {
            (queue != null ? queue : createQueue(token, false)).add(request);
        }
    }

    public boolean isContended(long[] tokens) {
        CommandQueue claimant = claims.findOldestQueue(tokens);
        return claimant != null && claimant.isContended();
    }

    /** Adds a multi-token request to the oldest queue with which it conflicts, or else to a new one. */
    void enqueue(Request request) {
        long[] tokens = request.command.getTokens();
        CommandQueue claimant = conflictWindow.hasBacklog() ? claims.findOldestQueue(tokens) : null;
        CommandQueue queue = claimant != null ? claimant : multiTokenQueues.get(tokens[0]);
        if (queue != null) {
            queue.addConflicting(request);
        } else {
            createQueue(tokens[0], true).add(request);
        }
    }

    /** A request that starts late would end in an indefinite timeout, so it gets a definite error instead. */
    void refuseExpiredRequests(Queue<Request> oldestFirst) {
        long oldestArrivalMicros = scheduler.getNowMicros() - settings.requestTimeoutMicros() * 2 / 3;
        while (!oldestFirst.isEmpty() && oldestFirst.element().arrivalMicros < oldestArrivalMicros) {
            Request request = oldestFirst.remove();
            fail(request, findSuspectedShards(request.command) != null ? Failure.UNAVAILABLE : Failure.OVERLOADED);
        }
    }

    /** Whether work that began at {@code startMicros} may be stuck, and must not hold up commands on other tokens any longer. */
    boolean isOverdue(long startMicros) {
        return scheduler.getNowMicros() - startMicros >= settings.requestTimeoutMicros() / 3;
    }

    void removeQueue(CommandQueue queue) {
        getQueues(queue.isMultiToken).remove(queue.token, queue);
    }

    void succeed(Request request, byte[] result) {
        markAnswered(request);
        request.callback.onSuccess(result);
    }

    void fail(Request request, Failure failure) {
        markAnswered(request);
        observer.failRequest(request.callback, failure);
    }

    boolean hasStalledToken(Command command) {
        if (voteHold.isActive()) {
            return true;
        }
        // A burst of large writes outruns the row store for a moment. Only a long stall fails the writers.
        if (rowStore.isBacklogged() || !scheduler.isClusterTimeConfirmed()) {
            return true;
        }
        for (long token : command.getTokens()) {
            TokenState tokenState = state.findToken(token);
            if (coordinator.isBlocked(token, command.getTokens().length > 1)
                    || coordinator.isFull(token)
                    || memoryGuard.isFull(token)
                    || shedder.shouldHold(token, getShards(token))
                    || (tokenState != null
                            && tokenState.getRange().isCurrent()
                            && tokenState.countOverdue() >= MAX_OVERDUE_TXNS)
                    || resumeGuard.isHolding(token)) {
                return true;
            }
        }
        return false;
    }

    /** The shards of a token of {@code command} whose majority is suspected, if there is one. */
    @Nullable
    Shards findSuspectedShards(Command command) {
        for (long token : command.getTokens()) {
            Shards shards = getShards(token);
            if (!shards.hasMajority(failureDetector.getLiveMask(shards))) {
                return shards;
            }
        }
        return null;
    }

    Shards getShards(long token) {
        return ring.getShards(ring.getRange(token));
    }

    private CommandQueue createQueue(long token, boolean isMultiToken) {
        CommandQueue queue = new CommandQueue(this, token, isMultiToken, ++createdQueueCount);
        getQueues(isMultiToken).put(token, queue);
        return queue;
    }

    private Long2ObjectMap<CommandQueue> getQueues(boolean isMultiToken) {
        return isMultiToken ? multiTokenQueues : singleTokenQueues;
    }

    private void markAnswered(Request request) {
        request.isAnswered = true;
        requestCount--;
        byteWindow.release(request);
    }
}
