package io.rondo.server.loop;

/** The iterations of one {@link LoopThread}. Only that thread records; any thread reads. */
final class IterationStatistics {
    /** Some iterations, and the time for which they have run. */
    record Totals(long count, long durationNanos) {
        Totals subtract(Totals earlier) {
            return new Totals(count - earlier.count, durationNanos - earlier.durationNanos);
        }
    }

    private static final int RECENT_ITERATION_COUNT = 16;

    /** A single pause, as of the garbage collector, says little about the load. */
    private static final long MAX_SAMPLE_NANOS = 2_000_000;

    /** A longer iteration is a stall. */
    private static final long MAX_NORMAL_DURATION_NANOS = 3_000_000;

    private volatile Totals totals = new Totals(0, 0);
    private volatile long lastEndNanos;
    private volatile long stallNanos;
    private long recentDurationNanos;

    /** An iteration without {@code hasWork} has only polled, and does not count. */
    void recordIteration(long startNanos, long endNanos, boolean hasWork) {
        lastEndNanos = endNanos;
        long durationNanos = endNanos - startNanos;
        if (durationNanos > MAX_NORMAL_DURATION_NANOS) {
            stallNanos = getStallNanos() + durationNanos;
        }
        if (hasWork) {
            long sampleNanos = Math.min(durationNanos, MAX_SAMPLE_NANOS);
            recentDurationNanos += (sampleNanos - recentDurationNanos) / RECENT_ITERATION_COUNT;
            Totals previous = totals;
            totals = new Totals(previous.count() + 1, previous.durationNanos() + sampleNanos);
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

    /** The total duration of the iterations that took several milliseconds. */
    long getStallNanos() {
        return stallNanos;
    }
}
