package io.rondo.cql.reclaim;

import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.host.StorageUsage;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the {@link Sweeper} reads, and how many requests it has in flight. Thread-safe. See journal/reclamation.md.
 *
 * <p>Each byte of garbage earns credit for further reads, which follow without a pause. While there is credit, the concurrency rises
 * until rows are deleted faster than they are written. Garbage in a few ranges earns no credit elsewhere, so growing files and
 * disk pressure start an <i>urgent</i> pass, which has no pauses either.
 */
final class SweepPacer {
    static final int MAX_CONCURRENCY = 32;

    private static final long FIRST_PASS_DELAY_MICROS = TimeUnit.MINUTES.toMicros(10);
    private static final long PASS_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);

    /** Between passes, one step in this many reads a page, in order to notice new garbage. */
    private static final int SAMPLE_INTERVAL_STEPS = 10;

    /** The sweep keeps its speed while at least one byte in this many is garbage. */
    private static final int CREDIT_PER_GARBAGE_BYTE = 8;

    /** The cost of a read apart from its rows. It makes small ranges collect enough garbage to fill a command. */
    private static final int READ_OVERHEAD_BYTES = 32 << 10;

    private static final int MAX_CREDIT_BYTES = 8 << 20;
    private static final long ADJUSTMENT_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Above 1, so that a backlog shrinks, also while this node sweeps for a replica that is down. */
    private static final int DELETIONS_PER_PUT = 2;

    /** An urgent pass starts once the table files have grown by a quarter, and by at least this size. */
    private static final long MIN_GROWTH_BYTES = 256 << 20;

    /** Under high pressure, an urgent pass is followed by a pause of its own duration, and at least this one. */
    private static final long MIN_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(5);

    private static final int MODERATE_PAUSE_FACTOR = 4;

    private final int rangeCount;
    private final int replicationFactor;
    private long nextPassMicros;
    private int remainingRangeCount;
    private long stepCount;
    private long creditBytes;

    private boolean isUrgent;
    private long urgentStartMicros;
    private long urgentEndMicros;
    private long minTableBytes = Long.MAX_VALUE;

    private int concurrency = 1;
    private long adjustmentMicros;
    private long adjustmentPutCount;
    private long deletedRowCount;
    private boolean isCongested;

    SweepPacer(int rangeCount, int replicationFactor, long nowMicros) {
        this.rangeCount = rangeCount;
        this.replicationFactor = replicationFactor;
        nextPassMicros = nowMicros + FIRST_PASS_DELAY_MICROS;
        urgentStartMicros = nowMicros;
        urgentEndMicros = nowMicros;
        adjustmentMicros = nowMicros;
    }

    /** Returns the number of workers that should read in this step. */
    synchronized int startStep(StorageUsage usage, long nowMicros) {
        updateUrgency(usage, nowMicros);
        adjustConcurrency(usage.putCount(), nowMicros);
        if (remainingRangeCount == 0 && nowMicros >= nextPassMicros) {
            remainingRangeCount = rangeCount;
            nextPassMicros = nowMicros + PASS_INTERVAL_MICROS;
        }
        boolean isReadDue = remainingRangeCount > 0 || creditBytes > 0 || ++stepCount % SAMPLE_INTERVAL_STEPS == 0;
        return Math.max(isReadDue ? 1 : 0, countContinuousWorkers());
    }

    /** The number of workers that read without waiting for the next step. */
    synchronized int countContinuousWorkers() {
        if (creditBytes > 0) {
            return concurrency;
        }
        return isUrgent && remainingRangeCount > 0 ? 1 : 0;
    }

    /** The limit on the workers, and also on the commands of each. */
    synchronized int getConcurrency() {
        return concurrency;
    }

    synchronized void countRange() {
        remainingRangeCount = Math.max(0, remainingRangeCount - 1);
    }

    synchronized void countPage(long readBytes, long deletedBytes, long rowCount) {
        creditBytes = Math.clamp(
                creditBytes + CREDIT_PER_GARBAGE_BYTE * deletedBytes - readBytes - READ_OVERHEAD_BYTES,
                0,
                MAX_CREDIT_BYTES);
        deletedRowCount += rowCount;
    }

    /** Halves the concurrency at the next adjustment, so that the sweep's queue makes no client time out. */
    synchronized void recordCongestion() {
        isCongested = true;
    }

    private void updateUrgency(StorageUsage usage, long nowMicros) {
        minTableBytes = Math.min(minTableBytes, usage.tableBytes());
        if (isUrgent) {
            isUrgent = remainingRangeCount > 0;
            urgentEndMicros = nowMicros;
        } else if (usage.tableBytes() - minTableBytes >= Math.max(MIN_GROWTH_BYTES, minTableBytes / 4)
                || nowMicros - urgentEndMicros >= getPauseMicros(usage.pressure())) {
            isUrgent = true;
            urgentStartMicros = nowMicros;
            // The pass ends when the range after its last one starts.
            remainingRangeCount = rangeCount + 1;
            minTableBytes = usage.tableBytes();
        }
    }

    private long getPauseMicros(DiskPressure pressure) {
        long pauseMicros = Math.max(MIN_PAUSE_MICROS, urgentEndMicros - urgentStartMicros);
        return switch (pressure) {
            case NONE, CRITICAL -> Long.MAX_VALUE;
            case MODERATE -> MODERATE_PAUSE_FACTOR * pauseMicros;
            case HIGH -> pauseMicros;
        };
    }

    private void adjustConcurrency(long putCount, long nowMicros) {
        if (nowMicros - adjustmentMicros < ADJUSTMENT_INTERVAL_MICROS) {
            return;
        }
        boolean isBehind = creditBytes > 0
                && deletedRowCount * replicationFactor < DELETIONS_PER_PUT * (putCount - adjustmentPutCount);
        concurrency =
                Math.clamp(isCongested ? concurrency / 2 : concurrency + (isBehind ? 1L : -1L), 1, MAX_CONCURRENCY);
        isCongested = false;
        adjustmentMicros = nowMicros;
        adjustmentPutCount = putCount;
        deletedRowCount = 0;
    }
}
