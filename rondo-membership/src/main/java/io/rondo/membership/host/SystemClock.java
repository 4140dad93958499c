package io.rondo.membership.host;

/** The node's own time sources. Thread-safe. */
public interface SystemClock {
    /** Since the Unix epoch. It may be wrong by any amount, and may jump. */
    long getWallMicros();

    /** Non-negative and non-decreasing. */
    long getMonotonicMicros();
}
