package io.rondo.cql.index;

import io.rondo.cql.row.Partition;
import io.rondo.protocol.api.Command;

/**
 * Asks writers to add no entry to the partition of one value for a few round trips, so that a query whose snapshots keep meeting new entries can
 * finish. No result depends on it, so a writer ignores it after some attempts, and any query may release it.
 */
public final class InsertHold {
    /** Removes the hold of a query that has failed. */
    private static final int TTL_SECONDS = 2;

    private InsertHold() {}

    public static Command createPlacement(Partition partition) {
        return ControlRows.createWrite(partition, new byte[0], TTL_SECONDS);
    }

    public static Command createRelease(Partition partition) {
        return ControlRows.createWrite(partition, null, 0);
    }

    static byte[] getKey(byte[] entryKey) {
        return ControlRows.getKey(Partition.ofKey(entryKey));
    }
}
