package io.rondo.cql.plan;

import io.rondo.protocol.api.WriteOrigin;

/**
 * What identifies the copies of a write that has no request ID.
 *
 * @param hash equal in all copies
 * @param renewedHash that of the copies which the driver sends after it has renewed the timestamp; normally {@code hash}
 * @param origin its connection differs between copies. Its timestamp is compared only with others of the same hash, and a later
 *     copy never has a lower one.
 * @param isUnique whether the driver gives no two requests the same timestamp
 * @param canAlwaysResend whether the driver resends the write after any number of {@code UNPREPARED}, and only if it still waits
 */
public record WriteStamp(
        long hash, long renewedHash, WriteOrigin origin, boolean isUnique, Renewal renewal, boolean canAlwaysResend) {
    /** By how much the writes that one client sends concurrently normally overtake each other. */
    public static final long MAX_REORDERING_MICROS = 250_000;

    /** When the driver gives a copy a new timestamp. */
    public enum Renewal {
        /** Never, or only in a way that the coordinator undoes. */
        RARE,
        ALWAYS,
        /** Always, and {@code UNPREPARED} makes the driver resend the write if and only if it still waits for it. */
        ALWAYS_PREPARED
    }

    public WriteStamp(long hash, WriteOrigin origin, boolean isUnique, Renewal renewal) {
        this(hash, hash, origin, isUnique, renewal, false);
    }

    /** Whether the driver resends the write after {@code UNPREPARED} even if it no longer waits, as gocql does with a batch. */
    public boolean isResentIfAbandoned() {
        return renewal == Renewal.ALWAYS_PREPARED && !isUnique && !canAlwaysResend;
    }

    public WriteStamp withCanAlwaysResend() {
        return new WriteStamp(hash, renewedHash, origin, isUnique, renewal, true);
    }

    public long getTimestamp() {
        return origin.timestamp();
    }
}
