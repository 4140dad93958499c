package io.rondo.feed;

import java.util.Set;

/**
 * What a {@link ChangeFeed} reads.
 *
 * @param tables each as {@code keyspace.table}, in the case of the schema and without quotes
 * @param keyFile the path of the archive's encryption key, or empty
 * @param shardNumber from 1 to {@code shardCount}. The shards divide the partitions among as many consumers.
 * @param batchBytes about the most heap that the changes of one batch take
 */
public record FeedOptions(
        String location, Set<String> tables, String keyFile, int shardNumber, int shardCount, long batchBytes) {
    private static final long DEFAULT_BATCH_BYTES = 64 << 20;

    public FeedOptions {
        if (tables.isEmpty()) {
            throw new IllegalArgumentException("tables is empty");
        }
        if (!(1 <= shardNumber && shardNumber <= shardCount)) {
            throw new IllegalArgumentException(
                    "the shard number must be from 1 to %s, but is %s".formatted(shardCount, shardNumber));
        }
        if (!(batchBytes > 0)) {
            throw new IllegalArgumentException("batchBytes must be positive, but is %s".formatted(batchBytes));
        }
        tables = Set.copyOf(tables);
    }

    public FeedOptions(String location, Set<String> tables) {
        this(location, tables, "", 1, 1, DEFAULT_BATCH_BYTES);
    }

    public FeedOptions withKeyFile(String path) {
        return new FeedOptions(location, tables, path, shardNumber, shardCount, batchBytes);
    }

    public FeedOptions withShard(int number, int count) {
        return new FeedOptions(location, tables, keyFile, number, count, batchBytes);
    }

    public FeedOptions withBatchBytes(long byteCount) {
        return new FeedOptions(location, tables, keyFile, shardNumber, shardCount, byteCount);
    }

    String formatShard() {
        return shardNumber + "/" + shardCount;
    }
}
