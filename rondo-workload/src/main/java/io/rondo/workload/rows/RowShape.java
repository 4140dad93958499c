package io.rondo.workload.rows;

import static io.rondo.workload.check.Payload.ROW_PAYLOAD_BYTES;

import io.rondo.workload.check.RowLayout;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.load.Operation;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The data and the operations of a {@link RowWorkload}. Each shape has one size, which a run can vary. */
public enum RowShape {
    /** Reads and writes whose values are literals in the statement text. The size is the number of rows. */
    UNPREPARED(10_000, 10_000_000),
    /** Batches within a partition and over five partitions. The size is the rows in a batch. */
    BATCH(20, 1000),
    /** Reads and writes of one large value. The size is its length in bytes. */
    LARGE_VALUE(100_000, 16_000_000),
    /** Point reads, slices in both directions and writes in one partition. The size is its number of rows. */
    LARGE_PARTITION(1_000_000, 100_000_000),
    /** Paged reads of whole partitions in both directions. The size is the rows in a partition. */
    PAGED(10_000, 10_000_000);

    private static final int MIN_SIZE = 20;
    private static final int SLICE_ROW_COUNT = 20;
    private static final int LOGGED_BATCH_PARTITION_COUNT = 5;

    private final int defaultSize;
    private final int maxSize;

    RowShape(int defaultSize, int maxSize) {
        this.defaultSize = defaultSize;
        this.maxSize = maxSize;
    }

    public int getDefaultSize() {
        return defaultSize;
    }

    RowLayout getLayout(long firstKey, int size) {
        LoadOptions.requireRange("size", size, MIN_SIZE, maxSize);
        return switch (this) {
            case UNPREPARED -> new RowLayout(firstKey, size, 1, ROW_PAYLOAD_BYTES);
            case BATCH -> new RowLayout(firstKey, 2000, size, ROW_PAYLOAD_BYTES);
            case LARGE_VALUE -> new RowLayout(firstKey, 200, 1, size - size % Long.BYTES);
            case LARGE_PARTITION -> new RowLayout(firstKey, 1, size, ROW_PAYLOAD_BYTES);
            case PAGED -> new RowLayout(firstKey, 16, size, ROW_PAYLOAD_BYTES);
        };
    }

    Operation chooseOperation(RowOperations operations, RowLayout layout, SplittableRandom random) {
        int partition = random.nextInt(layout.partitionCount());
        int rowCount = layout.countRows(0);
        return switch (this) {
            case UNPREPARED ->
                random.nextBoolean() ? operations.readUnprepared(partition) : operations.writeUnprepared(partition);
            case BATCH ->
                switch (random.nextInt(5)) {
                    case 0 -> operations.readPartition(partition, false);
                    case 1, 2 -> operations.writeBatch(new int[] {partition}, rowCount);
                    default ->
                        operations.writeBatch(
                                IntStream.range(partition, partition + LOGGED_BATCH_PARTITION_COUNT)
                                        .map(index -> index % layout.partitionCount())
                                        .toArray(),
                                rowCount / LOGGED_BATCH_PARTITION_COUNT);
                };
            case LARGE_VALUE ->
                random.nextBoolean() ? operations.readRow(partition, 0) : operations.writeRow(partition, 0);
            case LARGE_PARTITION ->
                switch (random.nextInt(4)) {
                    case 0 -> operations.readRow(partition, random.nextInt(rowCount));
                    case 1 -> operations.writeRow(partition, random.nextInt(rowCount));
                    default ->
                        operations.readSlice(
                                partition,
                                random.nextInt(rowCount - SLICE_ROW_COUNT + 1),
                                SLICE_ROW_COUNT,
                                random.nextBoolean());
                };
            case PAGED -> operations.readPartition(partition, random.nextBoolean());
        };
    }
}
