package io.rondo.storage.rows;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage to the index, properties or footer of a table file. RocksDB keeps those in memory, so no read notices it until the
 * next start, which would lose the file's rows. Until then a compaction can still rewrite them all.
 */
final class TableFileScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableFileScrubber.class);

    /** Each costs a read of about 1% of its size. */
    private static final int FILES_PER_STEP = 4;

    private final DatabaseDirectory directory;
    private final GuardedDatabase guarded;
    private final Queue<LiveFileMetaData> uncheckedFiles = new ArrayDeque<>();

    TableFileScrubber(DatabaseDirectory directory, GuardedDatabase guarded) {
        this.directory = directory;
        this.guarded = guarded;
    }

    synchronized void scrubNextFiles() throws IOException {
        if (uncheckedFiles.isEmpty()) {
            uncheckedFiles.addAll(guarded.execute(RocksDB::getLiveFilesMetaData));
        }
        for (int count = 0; count < FILES_PER_STEP && !uncheckedFiles.isEmpty(); count++) {
            LiveFileMetaData file = uncheckedFiles.remove();
            if (guarded.isUnopenable(file)) {
                LOGGER.error("{} is damaged outside its rows, and is rewritten", directory.getTableFile(file));
                guarded.update(database -> rewriteFile(database, file));
            }
        }
    }

    /** RocksDB refuses a file that a compaction is using, or has moved or deleted. The next pass finds it again if it remains. */
    private static void rewriteFile(RocksDB database, LiveFileMetaData file) throws RocksDBException {
        try (CompactionOptions options = new CompactionOptions()) {
            options.setCompression(CompressionType.DISABLE_COMPRESSION_OPTION);
            database.compactFiles(options, List.of(file.fileName()), file.level(), 0, null);
        } catch (RocksDBException e) {
            if (!GuardedDatabase.hasCode(e, Status.Code.Aborted)
                    && !GuardedDatabase.hasCode(e, Status.Code.InvalidArgument)) {
                throw e;
            }
        }
    }
}
