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
 */
public record RangeStatus(
        int range, boolean hasRows, boolean isCurrent, int drainedEpoch, long completeMicros, int pendingCount) {
    /** In place of a time: rows of any age may be missing. */
    public static final long PARTIAL = -1;
}
