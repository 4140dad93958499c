package io.rondo.protocol.host;

import io.rondo.protocol.api.DiskPressure;

/**
 * What a node has stored as a replica.
 *
 * @param tableBytes the size of its table files
 * @param putCount the rows written since the process started
 */
public record StorageUsage(long tableBytes, long putCount, DiskPressure pressure) {
    public static final StorageUsage EMPTY = new StorageUsage(0, 0, DiskPressure.NONE);
}
