package io.rondo.storage.rows;

import java.nio.file.Path;

/**
 * The dimensions of a node's row store.
 *
 * @param directory holds the database, and must exist
 * @param rowCacheBytes the row cache of each loop
 * @param maxBacklogBytes the overlay size above which a loop reports a backlog
 * @param memtableBytes the size of each of RocksDB's write buffers
 */
public record RowStoreOptions(
        Path directory, int loopCount, long rowCacheBytes, long maxBacklogBytes, long memtableBytes) {}
