package io.rondo.storage.rows;

import java.nio.file.Path;

/**
 * The dimensions of a node's row store.
 *
 * @param directory holds the database, and must exist
 * @param rowCacheBytes the row cache of each loop, including its share of the table files' indexes and filters
 * @param writeBufferBytes the size at which a loop's write buffer is flushed; each loop has two
 */
public record RowStoreOptions(Path directory, int loopCount, long rowCacheBytes, int writeBufferBytes) {
    /** The part of the row caches that indexes and filters may take. Data of 16 times the machine's memory needs about half. */
    long getIndexBudgetBytes() {
        return rowCacheBytes * loopCount * 3 / 4;
    }
}
