package io.rondo.cql.select;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.reclaim.ExpiredRows;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Fetches from a {@link ScanSource} until a page is full or the source is exhausted. */
final class ScanReader implements Callback<List<ReadResult>> {
    /** Stops an aggregate or filter whose client has long given up. */
    static final long TIMEOUT_MICROS = 60_000_000;

    /** A page needs no reservation while it has fetched less. Small scans would otherwise queue behind those that wait for a range. */
    private static final int SMALL_SCAN_BYTES = 64 << 10;

    /** Beside cheap requests, a fetch gives the event loops about this much work. */
    private static final long THROTTLED_FETCH_NANOS = 1_000_000;

    private final Execution execution;
    private final ScanSource source;
    private final ResultBuilder builder;

    /** Turns fetches whose callbacks run synchronously into a loop instead of a recursion. */
    private final AtomicInteger pendingFetchCount = new AtomicInteger();

    private volatile boolean isReclaiming;
    private boolean hasReservation;
    private long unreservedBytes;
    private long rangeCostNanos = Costs.estimateLookups(1);

    /** Set by the second fetch; most pages need only one. */
    private long deadlineMicros = Long.MAX_VALUE;

    ScanReader(Execution execution, ScanSource source, ResultBuilder builder) {
        this.execution = execution;
        this.source = source;
        this.builder = builder;
    }

    void start(boolean isFirstPage) {
        if (source.isExhausted()) {
            execution.complete(builder.build(true));
            return;
        }
        Runnable firstFetch = isFirstPage ? this::fetch : this::reserveAndFetch;
        if (execution.getCostMeter().predictExpensive(source.getNextToken(), 0)) {
            execution.getCostMeter().runAtLowPriority(firstFetch);
        } else {
            firstFetch.run();
        }
    }

    @Override
    public void onSuccess(List<ReadResult> results) {
        long costNanos = results.stream()
                .flatMap(result -> result.pages().stream())
                .mapToLong(Costs::estimateScan)
                .sum();
        rangeCostNanos = Costs.estimateLookups(1) + costNanos / results.size();
        boolean isExpensive = execution.getCostMeter().addCost(costNanos);
        if (!hasReservation) {
            for (ReadResult result : results) {
                unreservedBytes += ParallelReads.countBytes(result);
            }
            if (unreservedBytes >= SMALL_SCAN_BYTES) {
                reserveAndFetch();
                return;
            }
        }
        if (isExpensive) {
            execution.getCostMeter().runAtLowPriority(() -> consumeResults(results));
        } else {
            consumeResults(results);
        }
    }

    private void consumeResults(List<ReadResult> results) {
        reclaimExpiredRows(results);
        Result page;
        try {
            boolean isExhausted = source.consume(results, builder) && source.isExhausted();
            page = isExhausted || builder.isFull() ? builder.build(isExhausted) : null;
        } catch (CqlException e) {
            source.closeSnapshot();
            execution.fail(e);
            return;
        }
        if (page == null) {
            fetchMore();
        } else {
            source.closeSnapshot();
            execution.complete(page);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        if (failure.isOverload() && source.tryReduceReadAhead()) {
            fetchMore();
        } else {
            source.closeSnapshot();
            execution.fail(CqlException.ofReadFailure(failure));
        }
    }

    /** The scan does not wait, and leaves to compactions what it passes meanwhile. */
    private void reclaimExpiredRows(List<ReadResult> results) {
        if (!isReclaiming) {
            isReclaiming = true;
            List<ReclaimCommand> commands = new ArrayList<>();
            for (int index = 0; index < results.size(); index++) {
                ReadResult result = results.get(index);
                commands.addAll(ExpiredRows.createCommands(
                        List.of(source.getFetchedSpan(index)),
                        new ReadResult(
                                List.of(result.pages().getLast()), result.committedMicros(), result.observedMicros()),
                        source.hasRestartedPartition() ? 1 : ReclaimCommand.MIN_INTERVAL_ROWS,
                        execution));
            }
            ExpiredRows.submitInTurn(execution.getDatabase(), commands.iterator(), isDone -> isReclaiming = !isDone);
        }
    }

    private void reserveAndFetch() {
        hasReservation = true;
        execution
                .getMemoryMeter()
                .reserveReadBytes((long) ScanSource.FETCH_BYTES + builder.getMaxResultBytes(), this::fetch);
    }

    private void fetch() {
        if (LowPriorityThread.isThrottled()) {
            source.limitReadCount(THROTTLED_FETCH_NANOS / rangeCostNanos);
        }
        execution.getCostMeter().expectCost(Costs.estimateLookups(source.getReadCount()));
        source.fetch(
                execution.getDatabase(),
                builder.getRowDemand(),
                hasReservation ? ScanSource.MAX_SPAN_BYTES : SMALL_SCAN_BYTES,
                this);
    }

    private void fetchMore() {
        long nowMicros = execution.getClock().getMonotonicMicros();
        deadlineMicros = Math.min(deadlineMicros, nowMicros + TIMEOUT_MICROS);
        if (nowMicros > deadlineMicros || execution.getCaller().isCancelled()) {
            onFailure(Failure.TIMEOUT);
        } else if (pendingFetchCount.getAndIncrement() == 0) {
            do {
                fetch();
            } while (pendingFetchCount.decrementAndGet() > 0);
        }
    }
}
