package io.rondo.cql.priority;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Limits the share of a node's CPU time that expensive requests take, by a pause after each cost. The share falls with the square
 * root of the rate of cheap requests, so they have an otherwise idle node to themselves, and never starve. Thread-safe.
 */
final class CpuThrottle {
    /** At this many cheap requests for each second and core the share is all of the CPU time; at 36 times as many, a sixth. */
    private static final double FULL_SHARE_REQUESTS_PER_SECOND = 400;

    private static final int REQUESTS_PER_RATE_UPDATE = 4096;
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A shorter pause is not worth a context switch. */
    private static final long MIN_PAUSE_NANOS = 100_000;

    private final int coreCount;
    private final LongSupplier nanoClock;
    private final LongAdder cheapRequestCount = new LongAdder();
    private final Set<Thread> waitingThreads = ConcurrentHashMap.newKeySet();
    private long windowStartNanos;
    private double pausePerCost;
    private long resumeNanos;

    CpuThrottle(int coreCount, LongSupplier nanoClock) {
        this.coreCount = coreCount;
        this.nanoClock = nanoClock;
        windowStartNanos = nanoClock.getAsLong();
        resumeNanos = windowStartNanos;
    }

    void countCheapRequest() {
        cheapRequestCount.increment();
        // Otherwise the first expensive request after a long time would see the mean rate of that time.
        if (ThreadLocalRandom.current().nextInt(REQUESTS_PER_RATE_UPDATE) == 0) {
            addCost(0);
        }
    }

    /** Extends the pause for {@code costNanos} of CPU time, and returns the extension. */
    synchronized long addCost(long costNanos) {
        long nowNanos = nanoClock.getAsLong();
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos >= RATE_WINDOW_NANOS) {
            double requestsPerSecond = 1e9 * cheapRequestCount.sumThenReset() / windowNanos / coreCount;
            pausePerCost = Math.sqrt(requestsPerSecond / FULL_SHARE_REQUESTS_PER_SECOND) / coreCount;
            windowStartNanos = nowNanos;
        }
        long pauseNanos = Math.max(0, resumeNanos - nowNanos);
        long extensionNanos = Math.min((long) (costNanos * pausePerCost), MAX_PAUSE_NANOS - pauseNanos);
        resumeNanos = nowNanos + pauseNanos + extensionNanos;
        return extensionNanos;
    }

    /** Takes back a result of {@link #addCost}. */
    synchronized void shortenPause(long extensionNanos) {
        resumeNanos -= extensionNanos;
        waitingThreads.forEach(LockSupport::unpark);
    }

    synchronized long getRemainingPauseNanos() {
        return Math.max(0, resumeNanos - nanoClock.getAsLong());
    }

    /** Blocks until the pause has ended. {@link Object#wait} would round it up to milliseconds. */
    void awaitEndOfPause() {
        waitingThreads.add(Thread.currentThread());
        for (long nanos = getRemainingPauseNanos(); nanos >= MIN_PAUSE_NANOS; nanos = getRemainingPauseNanos()) {
            LockSupport.parkNanos(nanos);
        }
        waitingThreads.remove(Thread.currentThread());
    }
}
