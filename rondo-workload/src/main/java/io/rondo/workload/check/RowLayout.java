package io.rondo.workload.check;

import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;

/**
 * A table whose partitions hold rows 0 to {@code rowsPerPartition - 1}, each with a
 * {@link Payload}. Partitions are identified by their index, which {@code keys} maps to the partition key.
 */
public record RowLayout(IntToLongFunction keys, int partitionCount, int rowsPerPartition, int payloadBytes) {
    /** Creates a layout with consecutive keys. */
    public RowLayout(long firstKey, int partitionCount, int rowsPerPartition, int payloadBytes) {
        this(partition -> firstKey + partition, partitionCount, rowsPerPartition, payloadBytes);
    }

    public long getKey(int partition) {
        return keys.applyAsLong(partition);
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
