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
 * root of the rate of cheap requests, so they have an otherwise idle node to themselves, and never starve. While the event loops stall, it
 * falls further, at most with the rate itself, because some costs are only estimates. Thread-safe.
 */
final class CpuThrottle {
    /** At this many cheap requests for each second and core the share is all of the CPU time; at 36 times as many, a sixth. */
    private static final double FULL_SHARE_REQUESTS_PER_SECOND = 400;

    private static final int REQUESTS_PER_RATE_UPDATE = 4096;
    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final double MAX_STALLED_SHARE = 0.04;
    /** The backoff doubles after a window with stalls, so about one window in eight has them. */
    private static final double BACKOFF_DECAY = 0.9;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** A shorter pause is not worth a context switch. */
    private static final long MIN_PAUSE_NANOS = 100_000;

    private final int coreCount;
    private final int maxBackoff;
    private final LongSupplier nanoClock;
    private final LongSupplier stallClock;
    private final LongAdder cheapRequestCount = new LongAdder();
    private final Set<Thread> waitingThreads = ConcurrentHashMap.newKeySet();
    private long windowStartNanos;
    private long windowStartStallNanos;
    private double backoff = 1;
    private double pausePerCost;
    private long resumeNanos;
    private int pendingCallCount;

    /**
     * Creates a throttle without a pause.
     *
     * @param stallClock the total time of long iterations of the event loops
     * @param maxBackoff bounds the factor by which stalls lower the share
     */
    CpuThrottle(int coreCount, LongSupplier nanoClock, LongSupplier stallClock, int maxBackoff) {
        this.maxBackoff = maxBackoff;
        this.stallClock = stallClock;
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
            updateShare(windowNanos);
            windowStartNanos = nowNanos;
        }
        long pauseNanos = Math.max(0, resumeNanos - nowNanos);
        long extensionNanos = Math.min((long) (costNanos * pausePerCost), MAX_PAUSE_NANOS - pauseNanos);
        resumeNanos = nowNanos + pauseNanos + extensionNanos;
        return extensionNanos;
    }

    /** Changes the number of this node's jobs that await a result of the database. */
    synchronized void addPendingCalls(int count) {
        pendingCallCount += count;
    }

    /**
     * Counts CPU time of a read or a hash, and returns a pause for its thread alone. Without a pending call, no job of this node has caused it.
     * A pause of this node's jobs would not slow such tasks, and so would never end.
     */
    synchronized long addTaskCost(long costNanos) {
        long jobCostNanos = pendingCallCount > 0 ? costNanos : 0;
        addCost(jobCostNanos);
        return (long) ((costNanos - jobCostNanos) * pausePerCost * coreCount);
    }

    private void updateShare(long windowNanos) {
        double requestsPerSecond = 1e9 * cheapRequestCount.sumThenReset() / windowNanos / coreCount;
        double inverseShare = Math.sqrt(requestsPerSecond / FULL_SHARE_REQUESTS_PER_SECOND);
        long stallNanos = stallClock.getAsLong();
        boolean hasStalled = stallNanos - windowStartStallNanos > MAX_STALLED_SHARE * windowNanos * coreCount;
        windowStartStallNanos = stallNanos;
        backoff = Math.clamp(backoff * (hasStalled ? 2 : BACKOFF_DECAY), 1, Math.clamp(inverseShare, 1, maxBackoff));
        pausePerCost = backoff * inverseShare / coreCount;
    }

    /** Takes back a result of {@link #addCost}. */
    synchronized void shortenPause(long extensionNanos) {
        resumeNanos -= extensionNanos;
        waitingThreads.forEach(LockSupport::unpark);
    }

    synchronized long getRemainingPauseNanos() {
        return Math.max(0, resumeNanos - nanoClock.getAsLong());
    }

    /** Whether there are enough cheap requests to limit the share. */
    synchronized boolean isLimiting() {
        return pausePerCost * coreCount > 1;
    }

    /** Blocks until the pause ends, for at most {@code timeoutNanos}. {@link Object#wait} would round up to milliseconds. */
    void awaitEndOfPause(long timeoutNanos) {
        long startNanos = nanoClock.getAsLong();
        waitingThreads.add(Thread.currentThread());
        long nanos;
        while ((nanos = Math.min(getRemainingPauseNanos(), timeoutNanos - (nanoClock.getAsLong() - startNanos)))
                >= MIN_PAUSE_NANOS) {
            LockSupport.parkNanos(nanos);
        }
        waitingThreads.remove(Thread.currentThread());
    }
}
