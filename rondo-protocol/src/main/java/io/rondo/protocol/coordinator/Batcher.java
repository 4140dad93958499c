package io.rondo.protocol.coordinator;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.replica.StorageGuard;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.LoadShedder;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenState;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Queues client commands by their first token, and keeps a fixed number of transactions in flight for each. Commands that
 * arrive meanwhile form the next batch, so more clients mean larger batches, not more dependencies.
 */
public final class Batcher {
    private static final int MAX_TXNS_IN_FLIGHT = 2;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_EXTRA_TOKENS = 256;
    private static final int MAX_BATCH_READ_ONLY_COMMANDS = 32;

    // A batch occupies an event loop without interruption, and each one adds a message delay to its token's chain. So
    // it
    // gets about one round trip of processor time, at these approximate costs. See journal/hot-tokens.md.
    private static final long MIN_BATCH_MICROS = 1000;
    private static final long MICROS_PER_COMMAND = 3;
    private static final long MICROS_PER_EXTRA_TOKEN = 12;

    /** Bounds the replica's memory while barriers cannot pass. */
    private static final int MAX_TXNS_IN_MEMORY = 1 << 20;

    /** A command moves to the overflow queue after the request timeout divided by this. */
    private static final int OVERFLOW_DELAY_DIVISOR = 10;

    /** Commands wait while a token has this many overdue transactions, whose backlog they could only lengthen. */
    private static final int MAX_OVERDUE_TXNS = 4;

    private final Context context;
    private final ReplicaState state;
    private final Coordinator coordinator;
    private final LoadShedder shedder;
    private final Long2ObjectMap<TokenQueue> queues = new Long2ObjectOpenHashMap<>();
    /**
     * The tokens of the commands over several tokens that are in flight, with their number. Such transactions execute one
     * after another, a round trip or more each, so a command that conflicts with one waits here and joins a later batch.
     */
    private final Long2IntOpenHashMap sharedTokenCounts = new Long2IntOpenHashMap();

    /**
     * Takes the commands that conflicts have held back for long, whatever their tokens, into one transaction at a time. Two
     * tokens that are always busy would otherwise starve a command on both, and slow replicas would serve one queue at a time.
     */
    private final TokenQueue overflow = new TokenQueue(0);

    private int requestCount;

    public Batcher(Context context, ReplicaState state, Coordinator coordinator) {
        this.context = context;
        this.state = state;
        this.coordinator = coordinator;
        this.shedder = new LoadShedder(context);
    }

    public void submit(Command command, Callback<byte[]> callback) {
        long token = command.getTokens()[0];
        TokenQueue queue = queues.get(token);
        // A hot token may fill only part of the capacity, which leaves room for the others.
        int usedCount = requestCount + (queue == null ? 0 : queue.waiting.size() / 3);
        if (usedCount >= context.getSettings().maxRequests()
                || (queue == null && shedder.shouldRefuse(token, queues.size()))
                || state.getTxnCount() >= MAX_TXNS_IN_MEMORY
                || StorageGuard.isBacklogged(context.getHost().journal())) {
            context.fail(callback, Failure.OVERLOADED);
            return;
        }
        if (queue == null) {
            queue = new TokenQueue(token);
            queues.put(token, queue);
        }
        requestCount++;
        queue.waiting.add(new Request(command, callback, context.getNowMicros()));
        queue.scheduleFlush();
    }

    private boolean hasStalledToken(Command command) {
        // A burst of large writes outruns the row store for a moment. That delays writers, and only a long stall fails
        // them.
        if (context.getHost().rowStore().isBacklogged()) {
            return true;
        }
        for (long token : command.getTokens()) {
            TokenState tokenState = state.findToken(token);
            if (coordinator.isBlocked(token)
                    || shedder.shouldHold(getShards(token))
                    || (tokenState != null
                            && tokenState.getRange().isCurrent()
                            && tokenState.countOverdue() >= MAX_OVERDUE_TXNS)
                    || context.getResumeGuard().isHolding(token)) {
                return true;
            }
        }
        return false;
    }

    private void fail(Request request, Failure failure) {
        requestCount--;
        context.fail(request.callback, failure);
    }

    private Shards getShards(long token) {
        return context.getRing().getShards(context.getRing().getRange(token));
    }

    /** The shards of a token of {@code request} whose majority is suspected, if there is one. */
    private @Nullable Shards findSuspectedShards(Request request) {
        for (long token : request.command.getTokens()) {
            Shards shards = getShards(token);
            if (!shards.hasMajority(context.getPeers().getLiveMask(shards))) {
                return shards;
            }
        }
        return null;
    }

    /** Adds {@code change} to the counts of the tokens of each command, except for the token of {@code queue}. */
    private void countSharedTokens(TokenQueue queue, List<Request> batch, int change) {
        for (int requestIndex = 0; requestIndex < batch.size(); requestIndex++) {
            long[] tokens = batch.get(requestIndex).command.getTokens();
            queue.sharingInFlightCount += tokens.length > 1 ? change : 0;
            for (int index = queue.isOverflow() ? 0 : 1; index < tokens.length; index++) {
                if (sharedTokenCounts.addTo(tokens[index], change) + change == 0) {
                    sharedTokenCounts.remove(tokens[index]);
                }
            }
        }
    }

    private boolean conflictsWithOtherQueue(Request request) {
        long[] tokens = request.command.getTokens();
        for (int index = 1; index < tokens.length; index++) {
            TokenQueue queue = queues.get(tokens[index]);
            if (sharedTokenCounts.containsKey(tokens[index]) || (queue != null && queue.sharingInFlightCount > 0)) {
                return true;
            }
        }
        return tokens.length > 1 && sharedTokenCounts.containsKey(tokens[0]);
    }

    private final class TokenQueue implements Proposal.Listener {
        final long token;
        final ArrayDeque<Request> waiting = new ArrayDeque<>(1);
        Scheduler.Timer timer = Scheduler.Timer.NONE;
        int inFlightCount;
        /** The commands in flight that have further tokens. */
        int sharingInFlightCount;

        boolean isFlushScheduled;

        TokenQueue(long token) {
            this.token = token;
        }

        @Override
        public void onExecuted(List<Request> batch, List<byte[]> results, Event path) {
            finishTransaction(batch);
            requestCount -= results.size();
            for (int index = batch.size() - 1; index >= results.size(); index--) {
                waiting.addFirst(batch.get(index));
            }
            for (int index = 0; index < results.size(); index++) {
                Request request = batch.get(index);
                context.count(request.isRetry && path == Event.COMMAND_FAST ? Event.COMMAND_SLOW : path);
                request.callback.onSuccess(results.get(index));
            }
        }

        @Override
        public void onInvalidated(List<Request> batch) {
            if (batch.getFirst().isRetry) {
                // Whatever invalidates attempts may do so at once, and retries must not spin on it.
                context.getScheduler()
                        .schedule(context.getSettings().minRetryMicros() / 2, () -> finishTransaction(batch));
            } else {
                finishTransaction(batch);
            }
            for (Request request : batch.reversed()) {
                context.count(Event.COMMAND_RETRIED);
                request.isRetry = true;
                waiting.addFirst(request);
            }
        }

        @Override
        public void onTimeout(List<Request> batch) {
            batch.forEach(request -> fail(request, Failure.TIMEOUT));
        }

        @Override
        public void onEndAfterTimeout(List<Request> batch) {
            finishTransaction(batch);
        }

        void scheduleFlush() {
            if (!isFlushScheduled) {
                isFlushScheduled = true;
                context.getScheduler().defer(this::flush);
            }
        }

        private boolean isOverflow() {
            return equals(overflow);
        }

        /**
         * Records a conflict of {@code request}, and returns whether its first one is long ago. The wait in a long queue
         * does not count, or one conflict would move the whole queue of a hot token to the overflow queue.
         */
        private boolean recordConflict(Request request) {
            request.firstConflictMicros = Math.min(request.firstConflictMicros, context.getNowMicros());
            return context.getNowMicros() - request.firstConflictMicros
                    >= context.getSettings().requestTimeoutMicros() / OVERFLOW_DELAY_DIVISOR;
        }

        /** The processor time of a batch. Overflowing commands share few tokens, so only the fixed limits apply to them. */
        private long getBudgetMicros() {
            if (isOverflow()) {
                return Long.MAX_VALUE;
            }
            return waiting.size() == 1
                    ? MIN_BATCH_MICROS
                    : Math.max(MIN_BATCH_MICROS, context.getPeers().getMinRoundTripMicros(getShards(token)));
        }

        private void finishTransaction(List<Request> batch) {
            countSharedTokens(this, batch, -1);
            inFlightCount--;
            scheduleFlush();
        }

        private void flush() {
            // Callbacks may submit to this queue. They must not schedule a flush for a queue that this one removes.
            refuseExpiredRequests();
            while (inFlightCount < (isOverflow() ? 1 : MAX_TXNS_IN_FLIGHT) && !waiting.isEmpty()) {
                List<Request> batch = takeBatch();
                if (batch.isEmpty()) {
                    break;
                }
                inFlightCount++;
                countSharedTokens(this, batch, 1);
                coordinator.propose(batch, this);
            }
            isFlushScheduled = false;
            if (waiting.isEmpty()) {
                timer.cancel();
                if (inFlightCount == 0) {
                    queues.remove(token, this);
                }
            } else if (!timer.isScheduled()) {
                long waitedMicros = context.getNowMicros() - waiting.element().arrivalMicros;
                timer = context.getScheduler()
                        .schedule(context.getPeers().getPollMicros(waitedMicros), this::scheduleFlush);
            }
        }

        /** A request that starts late would end in an indefinite timeout, so it gets a definite error instead. */
        private void refuseExpiredRequests() {
            long oldestArrivalMicros =
                    context.getNowMicros() - context.getSettings().requestTimeoutMicros() * 2 / 3;
            while (!waiting.isEmpty() && waiting.element().arrivalMicros < oldestArrivalMicros) {
                Request request = waiting.remove();
                fail(request, findSuspectedShards(request) != null ? Failure.UNAVAILABLE : Failure.OVERLOADED);
            }
        }

        /**
         * Takes requests in arrival order, and moves the read-only ones ahead of the writes. Those on a suspected range
         * stay out, so that they cannot stall the others.
         */
        private List<Request> takeBatch() {
            List<Request> batch = new ArrayList<>(
                    Math.min(waiting.size(), context.getSettings().maxBatchCommands()));
            List<Request> held = new ArrayList<>(0);
            int byteCount = 0;
            int extraTokenCount = 0;
            int readOnlyCount = 0;
            long budgetMicros = getBudgetMicros();
            while (!waiting.isEmpty()
                    && batch.size() < context.getSettings().maxBatchCommands()
                    && byteCount < MAX_BATCH_BYTES
                    && extraTokenCount < MAX_BATCH_EXTRA_TOKENS
                    && batch.size() * MICROS_PER_COMMAND + extraTokenCount * MICROS_PER_EXTRA_TOKEN < budgetMicros
                    && readOnlyCount < MAX_BATCH_READ_ONLY_COMMANDS
                    && (batch.size() == readOnlyCount
                            || waiting.element().command.isReadOnly()
                            || !waiting.element().hasLimitedRead())) {
                Request request = waiting.remove();
                if (context.isSchemaStale(request.command.getSchemaVersion())) {
                    fail(request, Failure.STALE_SCHEMA);
                    continue;
                }
                Shards suspected = findSuspectedShards(request);
                boolean isAvailable = suspected == null && !hasStalledToken(request.command);
                if (isAvailable && (isOverflow() || !conflictsWithOtherQueue(request))) {
                    batch.add(request.command.isReadOnly() ? readOnlyCount++ : batch.size(), request);
                    byteCount += request.encoded.length;
                    extraTokenCount += request.command.getTokens().length - 1;
                } else if (isAvailable && recordConflict(request)) {
                    overflow.waiting.add(request);
                    overflow.scheduleFlush();
                } else if (suspected != null && context.getPeers().isMajorityLost(suspected, request.arrivalMicros)) {
                    fail(request, Failure.UNAVAILABLE);
                } else {
                    held.add(request);
                }
            }
            for (int index = held.size() - 1; index >= 0; index--) {
                waiting.addFirst(held.get(index));
            }
            return batch;
        }
    }
}
