package io.rondo.workload.check;

import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * A table whose partitions hold rows that are numbered from 0, each with a
 * {@link Payload}. Partitions are identified by their index, which {@code keys} maps to the partition key.
 *
 * @param firstRowIndexes the number of rows before a partition. It accepts {@code partitionCount} too.
 */
public record RowLayout(
        IntToLongFunction keys, int partitionCount, IntUnaryOperator firstRowIndexes, int payloadBytes) {
    /** Creates a layout with consecutive keys and equal partitions. */
    public RowLayout(long firstKey, int partitionCount, int rowsPerPartition, int payloadBytes) {
        this(
                partition -> firstKey + partition,
                partitionCount,
                partition -> Math.multiplyExact(partition, rowsPerPartition),
                payloadBytes);
    }

    public long getKey(int partition) {
        return keys.applyAsLong(partition);
    }

    public ByteBuffer encodePayload(Payload payload, int partition, int row) {
        return payload.encode(getKey(partition), row, payloadBytes);
    }

    /** Returns the position of a row among all rows of the table. */
    public int getRowIndex(int partition, int row) {
        return firstRowIndexes.applyAsInt(partition) + row;
    }

    public int countRows(int partition) {
        return getRowIndex(partition + 1, 0) - getRowIndex(partition, 0);
    }

    public int countAllRows() {
        return getRowIndex(partitionCount, 0);
    }

    /** The inverse of {@link #getRowIndex}. */
    public int findPartition(int rowIndex) {
        int low = 0;
        int high = partitionCount - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (getRowIndex(middle, 0) <= rowIndex) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    String describeRow(int rowIndex) {
        int partition = findPartition(rowIndex);
        return "row " + (rowIndex - getRowIndex(partition, 0)) + " of partition " + getKey(partition);
    }
}
