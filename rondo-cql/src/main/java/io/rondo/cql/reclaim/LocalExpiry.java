package io.rondo.cql.reclaim;

import io.rondo.cql.command.HorizonCommand;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.api.ExpiryBound;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a node's compactions may remove. As their filter, it notices garbage that the bound of its range does not cover yet. It
 * then makes a <i>pass</i>, which gives each of the node's ranges a new {@link ExpiryBound}, and first extends its {@link Horizon} if outcomes
 * are past retention. It keeps no durable state. Thread-safe. See journal/local-expiry.md.
 */
public final class LocalExpiry implements RowFilter {
    /** The intended time between calls of {@link #runStep}. */
    public static final long STEP_INTERVAL_MILLIS = 100;

    /** The least distance between the starts of two passes, unless a table is retired or the disk is under pressure. */
    public static final int DEFAULT_PASS_INTERVAL_STEPS = 600;

    private static final int URGENT_INTERVAL_DIVISOR = 20;
    private static final int MAX_RANGES_PER_STEP = 16;
    private static final int MAX_PENDING_RANGES = 256;

    /** The node's own replicas. */
    public interface Replicas {
        boolean holdsRange(int range);

        /** See {@link io.rondo.protocol.Engine#requestExpiryBound}. */
        void requestBound(Span span, Callback<ExpiryBound> callback);
    }

    private record RangeBound(RowFilter filter, Horizon horizon, long fenceVersion) {}

    /** @param isRetiredTable of a schema that no statement could precede any more when the pass began */
    private record Pass(long fenceVersion, IntPredicate isRetiredTable, Horizon expiredTimes) {}

    private static final RangeBound NO_BOUND = new RangeBound(RowFilter.NONE, Horizon.EMPTY, -1);

    private final Database database;
    private final Replicas replicas;
    private final Ranges ranges;
    private final Clock clock;
    private final Supplier<Schema> schemas;
    private final int passIntervalSteps;
    private final AtomicReferenceArray<RangeBound> bounds;
    private final OutcomeTimes outcomeTimes = new OutcomeTimes();
    private final AtomicInteger pendingRangeCount = new AtomicInteger();

    /** Removes what the bounds of a pass that started now would. */
    private volatile GarbageFilter currentFilter = GarbageFilter.ofTime(0, ClockGaps.NONE);

    private volatile boolean hasUncoveredGarbage;

    // Confined to the thread of runStep.
    private Schema schema = Schema.EMPTY;
    private Pass pass = new Pass(0, _ -> false, Horizon.EMPTY);
    private int nextRange;
    private long stepsSincePassStart;

    /** @param schemas supplies a schema that no statement can precede any more, as {@link CoveredSchema} does */
    public LocalExpiry(
            Database database,
            Replicas replicas,
            Ranges ranges,
            Clock clock,
            Supplier<Schema> schemas,
            int passIntervalSteps) {
        this.database = database;
        this.replicas = replicas;
        this.ranges = ranges;
        this.clock = clock;
        this.schemas = schemas;
        this.passIntervalSteps = passIntervalSteps;
        bounds = new AtomicReferenceArray<>(
                Collections.nCopies(ranges.getCount(), NO_BOUND).toArray(RangeBound[]::new));
        nextRange = ranges.dataRangeCount();
        stepsSincePassStart = passIntervalSteps;
    }

    @Override
    public byte @Nullable [] filterValue(byte[] key, byte[] value) {
        int range = ranges.getRange(Keys.getToken(key));
        byte[] keptValue = bounds.get(range).filter().filterValue(key, value);
        if (keptValue != null && range != ranges.getMetadataRange()) {
            if (RequestId.isOutcomeKey(key)) {
                outcomeTimes.addTime(RequestId.getOutcomeMillis(key));
            }
            if (!hasUncoveredGarbage && !Arrays.equals(currentFilter.filterValue(key, keptValue), keptValue)) {
                hasUncoveredGarbage = true;
            }
        }
        return keptValue;
    }

    @Override
    public boolean needsWholeValue(byte[] key, byte[] valuePrefix) {
        return currentFilter.needsWholeValue(key, valuePrefix);
    }

    /** Removes all current garbage, including what no bound covers yet. Only estimates may use it. */
    public GarbageFilter getCurrentFilter() {
        return currentFilter;
    }

    /** Starts the requests that are due. Never blocks. Call from one thread. */
    public void runStep(DiskPressure pressure) {
        // Cluster time may be ahead of the date that request IDs carry, so an outcome must be past retention by both.
        long firstRetainedMillis =
                RequestId.getFirstRetainedMillis(Math.min(clock.getClusterMicros(), clock.getCalendarMicros()));
        Schema newSchema = schemas.get();
        IntPredicate isRetiredTable =
                newSchema.equals(schema) ? currentFilter.isRetiredTable() : newSchema.getRetiredTableIds();
        schema = newSchema;
        currentFilter = new GarbageFilter(
                clock.getClusterMicros(), clock.getGaps(), isRetiredTable, millis -> millis < firstRetainedMillis);
        discardBoundsOfDroppedRanges();
        stepsSincePassStart++;
        if (isPassDue(pressure)) {
            hasUncoveredGarbage = false;
            pass = new Pass(schema.fenceVersion(), isRetiredTable, outcomeTimes.selectBefore(firstRetainedMillis));
            outcomeTimes.removeBefore(firstRetainedMillis);
            nextRange = 0;
            stepsSincePassStart = 0;
        }
        int rangeBudget = Math.min(MAX_RANGES_PER_STEP, MAX_PENDING_RANGES - pendingRangeCount.get());
        for (; rangeBudget > 0 && nextRange < ranges.dataRangeCount(); nextRange++) {
            if (replicas.holdsRange(nextRange)) {
                rangeBudget--;
                renewBound(nextRange, pass);
            }
        }
    }

    /** A range that returns is copied from a replica that may be behind the bound. */
    private void discardBoundsOfDroppedRanges() {
        for (int range = 0; range < ranges.dataRangeCount(); range++) {
            if (!NO_BOUND.equals(bounds.get(range)) && !replicas.holdsRange(range)) {
                bounds.set(range, NO_BOUND);
            }
        }
    }

    private boolean isPassDue(DiskPressure pressure) {
        boolean isUrgent = pressure != DiskPressure.NONE || schema.fenceVersion() != pass.fenceVersion();
        return hasUncoveredGarbage
                && nextRange == ranges.dataRangeCount()
                && pendingRangeCount.get() == 0
                && stepsSincePassStart >= passIntervalSteps / (isUrgent ? URGENT_INTERVAL_DIVISOR : 1)
                && !schema.isRestoring();
    }

    /** Other garbage need not wait for the horizon, which full disks cannot extend. */
    private void renewBound(int range, Pass rangePass) {
        pendingRangeCount.incrementAndGet();
        Horizon horizon = bounds.get(range).horizon();
        if (horizon.merge(rangePass.expiredTimes()).equals(horizon)) {
            requestBound(range, rangePass);
            return;
        }
        database.submit(new HorizonCommand(ranges.getLastToken(range), rangePass.expiredTimes()), new Callback<>() {
            @Override
            public void onSuccess(byte[] result) {
                requestBound(range, rangePass);
            }

            @Override
            public void onFailure(Failure failure) {
                requestBound(range, rangePass);
            }
        });
    }

    /** A read of the whole range also waits for the transactions of older schemas and feature levels. Otherwise the horizon suffices. */
    private void requestBound(int range, Pass rangePass) {
        Span span = bounds.get(range).fenceVersion() == rangePass.fenceVersion()
                ? Span.ofKey(Horizon.getKey(ranges.getLastToken(range)))
                : new Span(ranges.getStartKey(range), ranges.getEndKey(range), true, 1, Span.UNLIMITED);
        replicas.requestBound(span, new Callback<>() {
            @Override
            public void onSuccess(ExpiryBound bound) {
                bounds.set(range, createRangeBound(bound, rangePass));
                pendingRangeCount.decrementAndGet();
            }

            @Override
            public void onFailure(Failure failure) {
                pendingRangeCount.decrementAndGet();
            }
        });
    }

    /** A table must also be retired now, because a recovery of the metadata range with data loss can undo that. */
    private RangeBound createRangeBound(ExpiryBound bound, Pass rangePass) {
        Horizon horizon = bound.rows().stream()
                .filter(row -> Horizon.isKey(row.key()))
                .map(row -> Horizon.decode(row.value()))
                .findAny()
                .orElse(Horizon.EMPTY);
        Horizon expiredTimes = horizon.selectBefore(RequestId.getFirstRetainedMillis(bound.clusterMicros()));
        IntPredicate isRetiredTable = rangePass
                .isRetiredTable()
                .and(id -> currentFilter.isRetiredTable().test(id));
        return new RangeBound(
                new GarbageFilter(bound.clusterMicros(), bound.gaps(), isRetiredTable, expiredTimes::contains),
                horizon,
                rangePass.fenceVersion());
    }
}
