package io.rondo.storage.rows;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/**
 * Checks the index, filter, properties and footer of each table file in turn. Lookups keep those in memory, so their damage could
 * go unnoticed until the next start, which would lose the file's rows.
 */
final class TableFileScrubber {
    /** Each costs a read of about 1% of its size. */
    private static final int FILES_PER_STEP = 4;

    private final GuardedDatabase guarded;
    private final Queue<SstFileMetaData> uncheckedFiles = new ArrayDeque<>();

    TableFileScrubber(GuardedDatabase guarded) {
        this.guarded = guarded;
    }

    synchronized void scrubNextFiles() throws IOException {
        if (uncheckedFiles.isEmpty()) {
            uncheckedFiles.addAll(guarded.execute(RocksDB::getLiveFilesMetaData));
        }
        for (int count = 0; count < FILES_PER_STEP && !uncheckedFiles.isEmpty(); count++) {
            guarded.restoreMetadata(uncheckedFiles.remove());
        }
    }
}
