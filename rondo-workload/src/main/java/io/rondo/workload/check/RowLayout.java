package io.rondo.workload.check;

import java.nio.ByteBuffer;

/**
 * A table whose partitions have consecutive keys and hold rows 0 to {@code rowsPerPartition - 1}, each with a
 * {@link Payload}. Partitions are identified by their index.
 */
public record RowLayout(long firstKey, int partitionCount, int rowsPerPartition, int payloadBytes) {
    public long getKey(int partition) {
        return firstKey + partition;
    }

    public ByteBuffer encodePayload(Payload payload, int partition, int row) {
        return payload.encode(getKey(partition), row, payloadBytes);
    }

    /** Returns the position of a row among all rows of the table. */
    public int getRowIndex(int partition, int row) {
        return partition * rowsPerPartition + row;
    }

    String describeRow(int rowIndex) {
        return "row " + rowIndex % rowsPerPartition + " of partition " + getKey(rowIndex / rowsPerPartition);
    }
}
