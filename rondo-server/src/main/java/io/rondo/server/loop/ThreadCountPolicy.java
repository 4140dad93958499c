package io.rondo.server.loop;

import io.rondo.server.loop.IterationStatistics.Totals;
import java.util.List;

/**
 * Chooses how many threads of a {@link LoopPool} are active. A message waits about one and a half iterations in each loop, so the duration
 * of an iteration is what fewer threads cost. See journal/shared-threads.md. Not thread-safe.
 */
final class ThreadCountPolicy {
    static final long WINDOW_NANOS = 100_000_000;

    /** On one thread, every long task would delay every request. */
    static final int MIN_THREAD_COUNT = 2;

    /** Half as many threads need two to three times as long for an iteration. */
    static final long MAX_DURATION_TO_HALVE_NANOS = 100_000;

    /** Above this recent duration of its iterations, a shared thread is overloaded. */
    static final long MAX_SHARED_DURATION_NANOS = 400_000;

    static final long OVERLOAD_BACKOFF_NANOS = 20 * WINDOW_NANOS;

    private long backoffEndNanos;

    ThreadCountPolicy(long nowNanos) {
        backoffEndNanos = nowNanos;
    }

    /** Records that every loop has got its own thread back because a shared one was overloaded. */
    void recordOverload(long nowNanos) {
        backoffEndNanos = nowNanos + OVERLOAD_BACKOFF_NANOS;
    }

    /** Returns the thread count for the next window, from the iterations of each active thread in the last {@code windowNanos}. */
    int selectThreadCount(int loopCount, List<Totals> iterations, long windowNanos, long nowNanos) {
        int threadCount = iterations.size();
        long meanCount = iterations.stream().mapToLong(Totals::count).sum() / threadCount;
        // Sharing saves wake-ups only if the loops have more of them than polling the guests takes.
        long pollCount = windowNanos / LoopThread.GUEST_POLL_INTERVAL_NANOS;
        if (4 * meanCount < pollCount) {
            return loopCount;
        }
        boolean canHalve = threadCount > MIN_THREAD_COUNT
                && nowNanos - backoffEndNanos >= 0
                && 2 * meanCount > pollCount
                && iterations.stream().allMatch(ThreadCountPolicy::areShort);
        return canHalve ? Math.ceilDiv(threadCount, 2) : threadCount;
    }

    /** The mean would hide the few long iterations in which a loop executes the batches of a drop. */
    private static boolean areShort(Totals iterations) {
        return iterations.stallNanos() == 0
                && iterations.durationNanos() < iterations.count() * MAX_DURATION_TO_HALVE_NANOS;
    }
}
