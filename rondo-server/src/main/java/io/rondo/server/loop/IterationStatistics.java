package io.rondo.server.loop;

/** The iterations of one {@link LoopThread}. Only that thread records; any thread reads. */
final class IterationStatistics {
    /** Some iterations, the time for which they have run, and the part of it in iterations of several milliseconds. */
    record Totals(long count, long durationNanos, long stallNanos) {
        static final Totals ZERO = new Totals(0, 0, 0);

        Totals subtract(Totals earlier) {
            return new Totals(
                    count - earlier.count, durationNanos - earlier.durationNanos, stallNanos - earlier.stallNanos);
        }
    }

    private static final int RECENT_ITERATION_COUNT = 16;

    /** A single pause, as of the garbage collector, says little about the load. */
    private static final long MAX_SAMPLE_NANOS = 2_000_000;

    /** A longer iteration is a stall. */
    private static final long MAX_NORMAL_DURATION_NANOS = 3_000_000;

    private volatile Totals totals = Totals.ZERO;
    private volatile long lastEndNanos;
    private long recentDurationNanos;

    /** An iteration without {@code hasWork} has only polled, and counts only if it has stalled. */
    void recordIteration(long startNanos, long endNanos, boolean hasWork) {
        lastEndNanos = endNanos;
        long durationNanos = endNanos - startNanos;
        long stallNanos = durationNanos > MAX_NORMAL_DURATION_NANOS ? durationNanos : 0;
        if (hasWork || stallNanos > 0) {
            recentDurationNanos +=
                    (Math.min(durationNanos, MAX_SAMPLE_NANOS) - recentDurationNanos) / RECENT_ITERATION_COUNT;
            Totals previous = totals;
            totals = new Totals(
                    previous.count() + 1, previous.durationNanos() + durationNanos, previous.stallNanos() + stallNanos);
        }
    }

    /** A moving average. Call on the recording thread. */
    long getRecentDurationNanos() {
        return recentDurationNanos;
    }

    Totals getTotals() {
        return totals;
    }

    long getLastEndNanos() {
        return lastEndNanos;
    }
}
