package io.rondo.protocol.coordinator;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Keeps one or two transactions in flight. Commands that arrive meanwhile form the next batch, so more clients mean larger
 * batches, not more dependencies.
 *
 * <p>Transactions that share a token execute one after another, a round trip or more each. So a multi-token command soon joins
 * the oldest queue that has one of its tokens in flight, and an engine's contended commands converge there.
 * See journal/contention.md.
 */
final class CommandQueue implements Proposal.Listener {
    /** A batch occupies an event loop without interruption, so it gets one round trip of processor time, or this. */
    private static final long MIN_BATCH_MICROS = 1000;

    /** A batch may also take the last transaction's wait for its dependencies, divided by this. */
    private static final int WAIT_PER_BATCH_TIME = 25;

    /** A wait for dependencies is long from the request timeout divided by this. */
    private static final int LONG_WAIT_DIVISOR = 30;

    private record Proposed(List<Request> batch, long startMicros) {}

    final long token;
    final boolean isMultiToken;
    private final Batcher batcher;
    private final long sequence;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>(1);
    private final List<Proposed> inFlight = new ArrayList<>(1);
    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private int extendedClaimCount;
    private long lastWaitMicros;
    private boolean hasConflict;
    private boolean isFlushScheduled;

    CommandQueue(Batcher batcher, long token, boolean isMultiToken, long sequence) {
        this.batcher = batcher;
        this.token = token;
        this.isMultiToken = isMultiToken;
        this.sequence = sequence;
    }

    int getWaitingCount() {
        return waiting.size();
    }

    boolean isOlderThan(CommandQueue other) {
        return sequence < other.sequence;
    }

    /** Whether a multi-token transaction has waited long for its dependencies within the last request timeout. */
    boolean isContended() {
        return extendedClaimCount > 0;
    }

    void add(Request request) {
        waiting.add(request);
        scheduleFlush();
    }

    @Override
    public void onExecuted(List<Request> batch, Outcome outcome, Event path, long waitMicros) {
        List<byte[]> results = outcome.results();
        batcher.byteWindow.recordOutcome(batch, outcome);
        lastWaitMicros = waitMicros;
        if (hasConflict) {
            batcher.conflictWindow.addQueue(this);
        }
        finishTransaction(batch);
        requeue(batch.subList(results.size(), batch.size()));
        for (int index = 0; index < results.size(); index++) {
            Request request = batch.get(index);
            if (!request.isAnswered) {
                batcher.observer.countEvent(request.isRetry && path == Event.COMMAND_FAST ? Event.COMMAND_SLOW : path);
                batcher.succeed(request, results.get(index));
            }
        }
    }

    @Override
    public void onInvalidated(List<Request> batch) {
        if (batch.getFirst().isRetry) {
            // Whatever invalidates attempts may do so at once, and retries must not spin on it.
            batcher.scheduler.schedule(batcher.settings.minRetryMicros() / 2, () -> finishTransaction(batch));
        } else {
            finishTransaction(batch);
        }
        for (Request request : batch) {
            batcher.observer.countEvent(Event.COMMAND_RETRIED);
            request.isRetry = true;
        }
        requeue(batch);
    }

    @Override
    public void onTimeout(Request request) {
        batcher.fail(request, Failure.TIMEOUT);
    }

    @Override
    public void onEndAfterTimeout(List<Request> batch) {
        lastWaitMicros = batcher.settings.requestTimeoutMicros();
        finishTransaction(batch);
    }

    /** Keeps the arrival order, on which {@link Batcher#refuseExpiredRequests} depends. */
    void addConflicting(Request request) {
        if (!hasConflict) {
            hasConflict = true;
            batcher.conflictWindow.addQueue(this);
        }
        List<Request> younger = new ArrayList<>(0);
        while (!waiting.isEmpty() && waiting.getLast().arrivalMicros > request.arrivalMicros) {
            younger.add(waiting.removeLast());
        }
        add(request);
        waiting.addAll(younger.reversed());
    }

    private void requeue(List<Request> requests) {
        for (int index = requests.size() - 1; index >= 0; index--) {
            if (!requests.get(index).isAnswered) {
                waiting.addFirst(requests.get(index));
            }
        }
    }

    private void finishTransaction(List<Request> batch) {
        if (isMultiToken && isWaitLong()) {
            // The chain runs through other coordinators, so these tokens conflict with more than is in flight here.
            extendedClaimCount++;
            batcher.scheduler.schedule(batcher.settings.requestTimeoutMicros(), () -> {
                extendedClaimCount--;
                batcher.claims.remove(batch);
            });
        } else if (isMultiToken) {
            batcher.claims.remove(batch);
        }
        inFlight.removeIf(proposed -> proposed.batch() == batch);
        scheduleFlush();
    }

    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            batcher.scheduler.defer(this::flush);
        }
    }

    private void flush() {
        // Callbacks may submit to this queue. They must not schedule a flush for a queue that this one removes.
        batcher.refuseExpiredRequests(waiting);
        while (!waiting.isEmpty()
                && (hasRoom()
                        || (isMultiToken && batcher.isOverdue(inFlight.getLast().startMicros())))) {
            List<Request> batch = takeBatch(hasRoom() ? LongSets.emptySet() : collectTokensInFlight());
            if (batch.isEmpty()) {
                break;
            }
            inFlight.add(new Proposed(batch, batcher.scheduler.getNowMicros()));
            if (isMultiToken) {
                batcher.claims.add(batch, this);
            }
            batcher.coordinator.propose(batch, this);
        }
        isFlushScheduled = false;
        if (waiting.isEmpty()) {
            timer.cancel();
            if (inFlight.isEmpty()) {
                batcher.removeQueue(this);
                if (hasConflict) {
                    hasConflict = false;
                    batcher.conflictWindow.removeQueue(this);
                }
            }
        } else if (!timer.isScheduled()) {
            timer = batcher.congestionQueues.scheduleRetry(
                    batcher.getShards(token), waiting.element().arrivalMicros, this::scheduleFlush);
        }
    }

    /** A second transaction overlaps its commit with the first. Behind a long chain it would only lengthen that. */
    private boolean hasRoom() {
        return inFlight.size() < (isWaitLong() ? 1 : 2);
    }

    private LongSet collectTokensInFlight() {
        return LongOpenHashSet.toSet(inFlight.stream()
                .flatMap(proposed -> proposed.batch().stream())
                .flatMapToLong(request -> LongStream.of(request.command.getTokens())));
    }

    private boolean shouldAwait(CommandQueue claimant, Request request) {
        return !claimant.isContended()
                && !batcher.conflictWindow.hasBacklog()
                && batcher.scheduler.getNowMicros() - request.arrivalMicros < getLongWaitMicros();
    }

    private boolean isWaitLong() {
        return lastWaitMicros >= getLongWaitMicros();
    }

    private long getLongWaitMicros() {
        return batcher.settings.requestTimeoutMicros() / LONG_WAIT_DIVISOR;
    }

    private long getBatchBudgetMicros() {
        if (waiting.size() == 1) {
            return MIN_BATCH_MICROS;
        }
        long roundTripMicros = batcher.roundTrips.getMinRoundTripMicros(batcher.getShards(token));
        return Math.max(Math.max(MIN_BATCH_MICROS, roundTripMicros), lastWaitMicros / WAIT_PER_BATCH_TIME);
    }

    /** Takes requests in arrival order. Those on a suspected range stay out, so that they cannot stall the others. */
    private List<Request> takeBatch(LongSet excludedTokens) {
        BatchBuilder batch =
                new BatchBuilder(Math.min(waiting.size(), batcher.settings.maxBatchCommands()), getBatchBudgetMicros());
        List<Request> held = new ArrayList<>(0);
        while (!waiting.isEmpty() && batch.hasRoomFor(waiting.element())) {
            Request request = waiting.remove();
            CommandQueue claimant = isMultiToken ? batcher.claims.findOldestQueue(request.command.getTokens()) : null;
            if (request.command.getSchemaVersion() < batcher.schemaFence.getAsLong()) {
                batcher.fail(request, Failure.STALE_SCHEMA);
            } else if (claimant != null && !claimant.equals(this) && shouldAwait(claimant, request)) {
                held.add(request);
            } else if (claimant != null && claimant.isOlderThan(this)) {
                claimant.addConflicting(request);
            } else if (!excludedTokens.isEmpty()
                    && LongStream.of(request.command.getTokens()).anyMatch(excludedTokens::contains)
                    && batcher.findSuspectedShards(request.command) == null) {
                held.add(request);
            } else {
                Shards suspected = batcher.findSuspectedShards(request.command);
                if (suspected == null
                        && !batcher.hasStalledToken(request.command)
                        && batcher.byteWindow.tryAcquire(request, this)) {
                    batch.add(request);
                } else if (suspected != null
                        && batcher.failureDetector.isMajorityLost(suspected, request.arrivalMicros)) {
                    batcher.fail(request, Failure.UNAVAILABLE);
                } else {
                    held.add(request);
                }
            }
        }
        requeue(held);
        return batch.getRequests();
    }
}
