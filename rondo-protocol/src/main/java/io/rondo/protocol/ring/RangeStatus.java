package io.rondo.protocol.ring;

/**
 * The durable progress of one replica, on which range moves wait.
 *
 * @param hasRows whether the replica has finished a copy of the range and needs at most the journal of a peer
 * @param isCurrent whether the replica serves reads from its own rows
 * @param drainedEpoch every transaction of an older epoch is applied here or can never commit. The replica has drained a
 *     {@link Placement} when this is at least the placement's epoch.
 * @param completeMicros the rows include every write that finished before this time; 0 without {@code hasRows}, and
 *     {@link #PARTIAL} while any of them are damaged
 * @param pendingCount the transactions that are witnessed and neither applied nor invalid, counted once per token
 * @param appliedBoundMicros above the timestamp of every applied transaction, or 0 if it is unknown
 */
public record RangeStatus(
        int range,
        boolean hasRows,
        boolean isCurrent,
        int drainedEpoch,
        long completeMicros,
        int pendingCount,
        long appliedBoundMicros) {
    /** In place of a time: rows of any age may be missing. */
    public static final long PARTIAL = -1;

    public RangeStatus(
            int range, boolean hasRows, boolean isCurrent, int drainedEpoch, long completeMicros, int pendingCount) {
        this(range, hasRows, isCurrent, drainedEpoch, completeMicros, pendingCount, 0);
    }

    public RangeStatus withAppliedBound(long micros) {
        return new RangeStatus(range, hasRows, isCurrent, drainedEpoch, completeMicros, pendingCount, micros);
    }
}
