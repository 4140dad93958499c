package io.rondo.storage;

import io.rondo.storage.journal.JournalOptions;
import io.rondo.storage.rows.RowStoreOptions;
import java.nio.file.Path;

/** Divides the memory budget of {@link StorageOptions}. */
final class StorageSizes {
    private static final long MIB = 1 << 20;

    /** A memtable's worth of writes takes several times its size in the journal, with the protocol's other records. */
    private static final int UNFLUSHED_MEMTABLES = 4;

    private StorageSizes() {}

    static JournalOptions createJournalOptions(StorageOptions options) {
        long memtableBytes = getMemtableBytes(options);
        int segmentBytes = Math.clamp(memtableBytes / 4, 2 << 20, 32 << 20);
        long maxUnflushedBytes = UNFLUSHED_MEMTABLES * memtableBytes;
        // A flush frees this many segments at once. They are all needed again before the next one.
        int maxSpareSegments = Math.toIntExact(maxUnflushedBytes / segmentBytes + 2);
        return new JournalOptions(options.loopCount(), segmentBytes, maxSpareSegments, maxUnflushedBytes);
    }

    static RowStoreOptions createRowStoreOptions(StorageOptions options, Path directory) {
        long memtableBytes = getMemtableBytes(options);
        long rowCacheBytes = options.memoryBytes() - 2 * memtableBytes;
        return new RowStoreOptions(
                directory,
                options.loopCount(),
                rowCacheBytes / options.loopCount(),
                Math.clamp(options.memoryBytes() / 16, 4 * MIB, 128 * MIB) / options.loopCount(),
                memtableBytes);
    }

    private static long getMemtableBytes(StorageOptions options) {
        return Math.clamp(options.memoryBytes() / 16, 2 * MIB, 128 * MIB);
    }
}
