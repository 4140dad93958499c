package io.rondo.cql.priority;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread for expensive work. It shares a core with an event loop, from which the kernel would let it take several
 * milliseconds at a time, so it works in short slices.
 */
public final class LowPriorityThread extends FastThreadLocalThread {
    static final long SLICE_NANOS = 200_000;
    /** Reads of the row store and logins have timeouts, so they keep a quarter of a core. Later jobs pause for the rest. */
    private static final long MAX_TASK_PAUSE_NANOS = 2 * SLICE_NANOS;

    private static final long KEEP_ALIVE_SECONDS = 60;
    private static final int CALLS_PER_CLOCK_READ = 4;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final CpuThrottle throttle;
    private final boolean hasBoundedPause;
    private long sliceStartNanos;
    private long chargedCpuNanos;
    private long ownPauseNanos;
    private int callCount;

    private LowPriorityThread(Runnable task, String name, CpuThrottle throttle, boolean hasBoundedPause) {
        super(task, name);
        this.throttle = throttle;
        this.hasBoundedPause = hasBoundedPause;
        setDaemon(true);
    }

    static Executor createPool(String namePrefix, int threadCount, CpuThrottle throttle, boolean hasBoundedPause) {
        AtomicInteger threadIndex = new AtomicInteger();
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                KEEP_ALIVE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                task -> new LowPriorityThread(
                        task, namePrefix + threadIndex.getAndIncrement(), throttle, hasBoundedPause));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Long loops call this in each iteration. It does nothing on other threads, and the caller must hold no lock that they need. */
    public static void pauseIfDue() {
        if (Thread.currentThread() instanceof LowPriorityThread thread
                && ++thread.callCount % CALLS_PER_CLOCK_READ == 0
                && System.nanoTime() - thread.sliceStartNanos >= SLICE_NANOS) {
            thread.finishSlice();
            // With many cores, the share of the node would allow one thread a whole core.
            LockSupport.parkNanos(thread.throttle.isLimiting() ? SLICE_NANOS : 0);
            thread.startSlice();
        }
    }

    /** Whether the caller should also give the event loops its work in small parts, because cheap requests need them. */
    public static boolean isThrottled() {
        return Thread.currentThread() instanceof LowPriorityThread thread && thread.throttle.isLimiting();
    }

    /** Starts the first slice of a task, and returns the CPU time of this thread. On other threads it only returns 0. */
    static long startTask() {
        if (!(Thread.currentThread() instanceof LowPriorityThread thread)) {
            return 0;
        }
        thread.startSlice();
        return thread.chargedCpuNanos;
    }

    /** The same for the end of the last slice. */
    static long finishTask() {
        if (!(Thread.currentThread() instanceof LowPriorityThread thread)) {
            return 0;
        }
        thread.finishSlice();
        return thread.chargedCpuNanos;
    }

    /** Blocks while the throttle pauses. */
    private void startSlice() {
        LockSupport.parkNanos(ownPauseNanos);
        throttle.awaitEndOfPause(hasBoundedPause ? MAX_TASK_PAUSE_NANOS - ownPauseNanos : Long.MAX_VALUE);
        sliceStartNanos = System.nanoTime();
    }

    private void finishSlice() {
        long cpuNanos = threads.getCurrentThreadCpuTime();
        if (hasBoundedPause) {
            ownPauseNanos = Math.min(throttle.addTaskCost(cpuNanos - chargedCpuNanos), MAX_TASK_PAUSE_NANOS);
        } else {
            throttle.addCost(cpuNanos - chargedCpuNanos);
        }
        chargedCpuNanos = cpuNanos;
    }
}
