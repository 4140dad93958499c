package io.rondo.protocol.host;

/** Time sources. No safety rule depends on either. */
public interface Clock {
    /** The estimate of cluster time, since the Unix epoch. It may jump in either direction. */
    long getClusterMicros();

    /** Non-negative, non-decreasing time for timeouts. */
    long getMonotonicMicros();
}
