package io.rondo.membership.host;

/** The node's own time sources. Thread-safe. */
public interface SystemClock {
    /** Since the Unix epoch. It may be wrong by any amount, and may jump. */
    long getWallMicros();

    /** Non-negative and non-decreasing. */
    long getMonotonicMicros();

    /** Identifies the clock of {@link #getUptimeMicros}, and so the current boot of the machine. Empty if the platform has no such ID. */
    String getBootId();

    /** A monotonic clock that all processes of one boot share. */
    long getUptimeMicros();

    /** Rises by the length of each suspension that the kernel knows of. The monotonic clocks stop during one. */
    long getSuspendedMicros();
}
