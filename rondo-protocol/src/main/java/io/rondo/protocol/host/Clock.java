package io.rondo.protocol.host;

import io.rondo.protocol.ring.ClockGaps;

/** Time sources. No safety rule depends on any. */
public interface Clock {
    /**
     * The estimate of cluster time, which timestamps and expiry use. It measures elapsed time: its value may differ from the
     * date by any amount. One node's estimate may jump in either direction.
     */
    long getClusterMicros();

    /** Cluster time without its gaps. An engine adds those of its own topology. */
    default long getContinuousMicros() {
        return getClusterMicros();
    }

    /** The gaps in {@link #getClusterMicros}, which include those of every engine of the node. */
    default ClockGaps getGaps() {
        return ClockGaps.NONE;
    }

    /** The estimate of the date, since the Unix epoch. It follows the wall clocks, so nothing may be deleted because of it. */
    default long getCalendarMicros() {
        return getClusterMicros();
    }

    /** The later of cluster time and the date, for a bound that must not be too low. */
    default long getLatestMicros() {
        return Math.max(getClusterMicros(), getCalendarMicros());
    }

    /**
     * The monotonic time until which peers have confirmed {@link #getClusterMicros}. After it, they may have resumed from an earlier
     * cluster time, so this node's must not enter a timestamp.
     */
    default long getConfirmationDeadlineMicros() {
        return Long.MAX_VALUE;
    }

    /**
     * Whether no node can use a later time than {@link #getClusterMicros}. Otherwise this node's may still step forward. */
    default boolean isSettled() {
        return true;
    }

    /** Whether the time is settled, and nothing suggests that a suspension of the machine has left it behind. */
    default boolean mayStartTtl() {
        return isSettled();
    }

    /** How long a command waits before it starts a TTL, so that a time which may be behind passes that of the command's arrival. */
    default long getTtlDelayMicros() {
        return 0;
    }

    /** Whether this node's ranges may have timestamps of release 0.4.0 that it has yet to rebase. */
    default boolean mayHaveLegacyTimestamps() {
        return false;
    }

    /** Non-negative, non-decreasing time for timeouts. */
    long getMonotonicMicros();
}
