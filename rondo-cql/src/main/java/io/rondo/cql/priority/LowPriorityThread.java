package io.rondo.cql.priority;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * A thread of the {@link LowPriorityScheduler}. It shares a core with an event loop, from which the kernel would let it take several
 * milliseconds at a time, so it works in short slices.
 */
public final class LowPriorityThread extends FastThreadLocalThread {
    private static final long SLICE_NANOS = 200_000;
    private static final int CALLS_PER_CLOCK_READ = 8;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final CpuThrottle throttle;
    private long sliceStartNanos;
    private long chargedCpuNanos;
    private int callCount;

    LowPriorityThread(Runnable task, String name, CpuThrottle throttle) {
        super(task, name);
        this.throttle = throttle;
        setDaemon(true);
    }

    /** Long loops call this in each iteration. It does nothing on other threads, and the caller must hold no lock that they need. */
    public static void pauseIfDue() {
        if (Thread.currentThread() instanceof LowPriorityThread thread
                && ++thread.callCount % CALLS_PER_CLOCK_READ == 0
                && System.nanoTime() - thread.sliceStartNanos >= SLICE_NANOS) {
            thread.finishSlice();
            thread.startSlice();
        }
    }

    /** Blocks while the throttle pauses. */
    void startSlice() {
        throttle.awaitEndOfPause();
        sliceStartNanos = System.nanoTime();
    }

    void finishSlice() {
        long cpuNanos = threads.getCurrentThreadCpuTime();
        throttle.addCost(cpuNanos - chargedCpuNanos);
        chargedCpuNanos = cpuNanos;
    }

    /** The CPU time of all finished slices. */
    long getChargedCpuNanos() {
        return chargedCpuNanos;
    }
}
