package io.rondo.storage.budget;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The one budget of CPU time for a node's flushes, compactions, copies, scrub and archive. Their threads share cores with the event loops,
 * from which the kernel would let them take milliseconds at a time. So they work in short slices, and pause in between. Thread-safe.
 */
public final class BackgroundBudget {
    static final long SLICE_NANOS = 200_000;

    /** Copies have timeouts, so each of their threads keeps about a fifth of a core. */
    private static final double MAX_TASK_PAUSE_RATIO = 4;

    private static final int CALLS_PER_CLOCK_READ = 8;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final ThreadLocal<Meter> meters = ThreadLocal.withInitial(Meter::new);
    private final int coreCount;
    private final LongSupplier loopCpuClock;
    private final BackgroundShare share;
    private long lastSampleNanos = System.nanoTime();
    private long lastLoopCpuNanos;

    /** @param loopCpuClock the total CPU time of the event loops, in nanoseconds */
    public BackgroundBudget(int coreCount, LongSupplier loopCpuClock) {
        this.coreCount = coreCount;
        this.loopCpuClock = loopCpuClock;
        share = new BackgroundShare(coreCount, lastSampleNanos);
    }

    /** Adapts the budget to the load since the previous call. */
    public synchronized void sampleLoad() {
        long nowNanos = System.nanoTime();
        long loopCpuNanos = loopCpuClock.getAsLong();
        share.setBusyRatio(
                (double) (loopCpuNanos - lastLoopCpuNanos) / Math.max(1, nowNanos - lastSampleNanos) / coreCount);
        lastSampleNanos = nowNanos;
        lastLoopCpuNanos = loopCpuNanos;
    }

    /** Multiplies the lowest budget by {@code factor}, because work is overdue. */
    public void setUrgency(double factor) {
        share.setUrgency(factor);
    }

    /** Runs {@code task} on the calling thread, which pauses briefly in {@link #pauseTaskIfDue} and at the end. */
    public void runTask(Runnable task) {
        Meter meter = meters.get();
        meter.isInTask = true;
        meter.startSlice();
        try {
            task.run();
        } finally {
            meter.isInTask = false;
        }
        meter.finishSlice(MAX_TASK_PAUSE_RATIO);
    }

    /** Long loops call this in each iteration. It does nothing outside {@link #runTask}. */
    public void pauseTaskIfDue() {
        Meter meter = meters.get();
        if (meter.isInTask) {
            meter.finishSliceIfDue(MAX_TASK_PAUSE_RATIO);
        }
    }

    /** The same for a thread that does nothing but work without a deadline, which therefore gets what other work leaves. */
    public void pauseThreadIfDue() {
        meters.get().finishSliceIfDue(Double.MAX_VALUE);
    }

    /** The same for work that must not fall behind. It pauses like a task until {@code deadlineNanos}, and then no more. */
    public void pauseIfDueBefore(long deadlineNanos) {
        meters.get().finishSliceIfDue(System.nanoTime() - deadlineNanos < 0 ? MAX_TASK_PAUSE_RATIO : 0);
    }

    /** Counts the CPU time of the calling thread since its previous call, for work that sets its own pace. */
    public void chargeThread() {
        meters.get().finishSlice(0);
    }

    /** The slices of one thread. */
    private final class Meter {
        private long chargedCpuNanos = threads.getCurrentThreadCpuTime();
        private long sliceStartNanos = System.nanoTime();
        private int callCount;
        private boolean isInTask;

        void startSlice() {
            sliceStartNanos = System.nanoTime();
        }

        void finishSliceIfDue(double maxPauseRatio) {
            if (++callCount % CALLS_PER_CLOCK_READ == 0 && System.nanoTime() - sliceStartNanos >= SLICE_NANOS) {
                finishSlice(maxPauseRatio);
            }
        }

        /** The pause is at most {@code maxPauseRatio} times the CPU time of the slice. */
        @SuppressWarnings("ThreadPriorityCheck") // The yield only shortens latencies.
        void finishSlice(double maxPauseRatio) {
            long cpuNanos = threads.getCurrentThreadCpuTime();
            long costNanos = cpuNanos - chargedCpuNanos;
            long pauseNanos = Math.min(share.addCost(costNanos, System.nanoTime()), (long) (maxPauseRatio * costNanos));
            chargedCpuNanos = cpuNanos;
            if (pauseNanos > 0) {
                LockSupport.parkNanos(pauseNanos);
            } else if (maxPauseRatio > 0) {
                // An event loop may be waiting for this core.
                Thread.yield();
            }
            startSlice();
        }
    }
}
