package io.rondo.protocol.host;

/** Time sources. No safety rule depends on any. */
public interface Clock {
    /**
     * The estimate of cluster time, which timestamps and expiry use. It measures elapsed time: its value may differ from the
     * date by any amount. One node's estimate may jump in either direction.
     */
    long getClusterMicros();

    /** The estimate of the date, since the Unix epoch. It follows the wall clocks, so nothing may be deleted because of it. */
    default long getCalendarMicros() {
        return getClusterMicros();
    }

    /** The later of cluster time and the date, for a bound that must not be too low. */
    default long getLatestMicros() {
        return Math.max(getClusterMicros(), getCalendarMicros());
    }

    /** Non-negative, non-decreasing time for timeouts. */
    long getMonotonicMicros();
}
