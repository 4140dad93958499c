package io.rondo.server.loop;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Spaces the iterations of a busy event loop. Without that, a loop well below its peak fills its core with the system
 * calls and wake-ups of tiny batches, and any further work queues. A loop with time to spare is never delayed, and at
 * the peak an iteration lasts longer than the spacing. See journal/hot-path.md.
 */
final class Pacer {
    static final long MAX_INTERVAL_NANOS = 300_000;
    static final long WINDOW_NANOS = 10_000_000;

    /** With fewer tasks, the loop serves a few clients that wait for their answers, and a delay gathers nothing. */
    static final int MIN_TASK_COUNT = 4;

    private static final long INTERVAL_STEP_NANOS = 50_000;
    private static final int MAX_BUSY_PERCENT = 40;

    /** A longer iteration is a stall. */
    private static final long MAX_NORMAL_ITERATION_NANOS = 3_000_000;

    private final AtomicLong stallNanos = new AtomicLong();
    private long windowStartNanos;
    private long busyNanos;
    private long intervalNanos;

    Pacer(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    long getStallNanos() {
        return stallNanos.get();
    }

    /** Records an iteration that ran {@code taskCount} tasks, and returns how long the next one should wait. */
    long finishIteration(long startNanos, long endNanos, int taskCount) {
        busyNanos += endNanos - startNanos;
        if (endNanos - startNanos > MAX_NORMAL_ITERATION_NANOS) {
            stallNanos.addAndGet(endNanos - startNanos);
        }
        long windowNanos = endNanos - windowStartNanos;
        if (windowNanos >= WINDOW_NANOS) {
            boolean isBusy = 100 * busyNanos > MAX_BUSY_PERCENT * windowNanos;
            long stepNanos = isBusy ? INTERVAL_STEP_NANOS : -INTERVAL_STEP_NANOS * (windowNanos / WINDOW_NANOS);
            intervalNanos = Math.clamp(intervalNanos + stepNanos, 0, MAX_INTERVAL_NANOS);
            windowStartNanos = endNanos;
            busyNanos = 0;
        }
        return taskCount < MIN_TASK_COUNT ? 0 : Math.max(0, startNanos + intervalNanos - endNanos);
    }
}
