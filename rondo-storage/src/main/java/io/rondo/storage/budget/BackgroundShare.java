package io.rondo.storage.budget;

import java.util.concurrent.TimeUnit;

/**
 * Converts the CPU time of background work into pauses, so that all of it together takes one share of a node's cores. The share falls
 * as the event loops get busier, and rises with the urgency of compaction. See journal/background-budget.md. Thread-safe.
 */
final class BackgroundShare {
    /** The share of a saturated node without urgent work. It covers the flushes, and a slow compaction beside them. */
    static final double MIN_SHARE = 0.03;

    /** Work that cannot wait is charged too, and must not stop the other work entirely. */
    static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** An unused share accumulates for this long. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Half-busy loops leave a sixteenth of the cores. Most of their idle time is in gaps that are shorter than a slice. */
    private static final int IDLE_RATIO_EXPONENT = 4;

    private final int coreCount;
    private double idleShare = 1;
    private double urgency = 1;
    private long resumeNanos;

    BackgroundShare(int coreCount, long nowNanos) {
        this.coreCount = coreCount;
        resumeNanos = nowNanos;
    }

    /** Sets the part of the cores, from 0 to 1, that the event loops have recently used. */
    synchronized void setBusyRatio(double busyRatio) {
        idleShare = Math.pow(1 - Math.clamp(busyRatio, 0, 1), IDLE_RATIO_EXPONENT);
    }

    /** Sets the factor by which the share is at least above {@link #MIN_SHARE}. */
    synchronized void setUrgency(double factor) {
        urgency = factor;
    }

    /** Counts {@code cpuNanos} of work that has just ended, and returns how long all background work should pause. */
    synchronized long addCost(long cpuNanos, long nowNanos) {
        double allowedCoreCount = coreCount * Math.max(idleShare, MIN_SHARE * urgency);
        long startNanos = Math.max(resumeNanos, nowNanos - cpuNanos - MAX_CREDIT_NANOS);
        resumeNanos = Math.min(startNanos + (long) (cpuNanos / allowedCoreCount), nowNanos + MAX_PAUSE_NANOS);
        return Math.max(0, resumeNanos - nowNanos);
    }
}
