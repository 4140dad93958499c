package io.rondo.storage;

import io.rondo.storage.journal.JournalOptions;
import io.rondo.storage.rows.RowStoreOptions;
import java.nio.file.Path;

/** Divides the memory budget of {@link StorageOptions}. */
final class StorageSizes {
    private static final long MIB = 1 << 20;

    /** A flush's worth of writes takes several times its size in the journal, with the protocol's other records. */
    private static final int UNFLUSHED_JOURNAL_FLUSHES = 4;

    /** Bounds what a loop replays after a crash, besides the records since the last checkpoints. */
    private static final long MAX_UNFLUSHED_JOURNAL_BYTES_PER_LOOP = 128 * MIB;

    /** The journal's bound would flush a larger buffer before it is full. */
    private static final long MAX_WRITE_BUFFER_BYTES = 48 * MIB;

    private static final int FLUSH_DIVISOR = 12;

    private StorageSizes() {}

    static JournalOptions createJournalOptions(StorageOptions options) {
        long flushBytes = getFlushBytes(options);
        int segmentBytes = Math.clamp(flushBytes / 4, 2 << 20, 32 << 20);
        long maxUnflushedBytes = Math.min(
                UNFLUSHED_JOURNAL_FLUSHES * flushBytes, MAX_UNFLUSHED_JOURNAL_BYTES_PER_LOOP * options.loopCount());
        // A flush frees this many segments at once. They are all needed again before the next one.
        int maxSpareSegments = Math.toIntExact((maxUnflushedBytes + 2 * flushBytes) / segmentBytes + 2);
        return new JournalOptions(options.loopCount(), segmentBytes, maxSpareSegments, maxUnflushedBytes);
    }

    static RowStoreOptions createRowStoreOptions(StorageOptions options, Path directory) {
        long flushBytes = getFlushBytes(options);
        long rowCacheBytes = options.memoryBytes()
                - 2 * flushBytes
                - createJournalOptions(options).segmentBytes();
        return new RowStoreOptions(
                directory,
                options.loopCount(),
                rowCacheBytes / options.loopCount(),
                Math.toIntExact(flushBytes / options.loopCount()));
    }

    /** The size of one write buffer of each loop. */
    private static long getFlushBytes(StorageOptions options) {
        return Math.clamp(options.memoryBytes() / FLUSH_DIVISOR, 2 * MIB, MAX_WRITE_BUFFER_BYTES * options.loopCount());
    }
}
