package io.rondo.storage.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Compacts all levels into the last, and estimates and limits the temporary space of compactions. Thread-safe. */
final class FullCompaction {
    private final GuardedDatabase guarded;
    private final DatabaseDirectory directory;

    /** Guarded by {@code this}, like {@code isAutomatic}. */
    private boolean isSuspended;

    private boolean isAutomatic = true;

    FullCompaction(GuardedDatabase guarded, DatabaseDirectory directory) {
        this.guarded = guarded;
        this.directory = directory;
    }

    /** The size of the table files that are not in the database yet, or no longer. */
    long measureTemporaryBytes() throws IOException {
        Set<Path> liveFiles = guarded.execute(RocksDB::getLiveFilesMetaData).stream()
                .map(directory::getTableFile)
                .collect(Collectors.toSet());
        return directory.listTableFiles().stream()
                .filter(file -> !liveFiles.contains(file))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    /** Level 0 is merged with all of the next level at once. Below that, each job merges one file with those that it overlaps. */
    long estimateInputBytes() throws IOException {
        long baseLevel = guarded.execute(database -> database.getLongProperty("rocksdb.base-level"));
        long upperBytes = 0;
        long lowerBytes = 0;
        for (LiveFileMetaData file : guarded.execute(RocksDB::getLiveFilesMetaData)) {
            if (file.level() <= baseLevel) {
                upperBytes += file.size();
            } else {
                lowerBytes += file.size();
            }
        }
        Options options = guarded.getOptions().getOptions();
        return upperBytes + Math.min(lowerBytes, (options.maxBackgroundJobs() - 1) * options.maxCompactionBytes());
    }

    void compactAllLevels() throws IOException {
        if (guarded.execute(this::tryCompactAllLevels)) {
            enableAutomaticCompactions();
        }
    }

    synchronized boolean isSuspended() {
        return isSuspended;
    }

    /** Aborts the running compactions, which deletes their output. RocksDB would choose the same ones again, so it may start none. */
    synchronized void suspendCompactions() throws IOException {
        if (!isSuspended) {
            isSuspended = true;
            guarded.update(RocksDB::abortAllCompactions);
        }
    }

    /** Unless the compactions that RocksDB chooses are {@code expectedToFit}, only a complete {@link #compactAllLevels} enables them. */
    synchronized void resumeCompactions(boolean expectedToFit) throws IOException {
        if (isSuspended) {
            isSuspended = false;
            isAutomatic = false;
            guarded.update(database -> database.setOptions(MutableColumnFamilyOptions.builder()
                    .setDisableAutoCompactions(true)
                    .build()));
            guarded.update(RocksDB::resumeAllCompactions);
        }
        if (expectedToFit) {
            enableAutomaticCompactions();
        }
    }

    /** RocksDB counts the aborts, so {@link #resumeCompactions} does not undo this one. */
    void stopCompactions() throws IOException {
        guarded.update(RocksDB::abortAllCompactions);
    }

    private synchronized void enableAutomaticCompactions() throws IOException {
        if (!isAutomatic) {
            isAutomatic = true;
            guarded.update(GuardedDatabase::enableCompactions);
        }
    }

    /**
     * A flush enters the lowest level that is empty, where its one file overlaps the whole last level. The file of the memtable moves down
     * through all levels and shares a key with each flush, so those are first split into files that can be merged one at a time.
     */
    private boolean tryCompactAllLevels(RocksDB database) throws RocksDBException {
        List<LiveFileMetaData> files = database.getLiveFilesMetaData();
        if (files.stream().allMatch(file -> file.level() == database.numberLevels() - 1)) {
            return true;
        }
        database.put(
                guarded.getOptions().getWriteOptions(),
                StoreMetadata.VERSION_ROW.key(),
                StoreMetadata.VERSION_ROW.value());
        GuardedDatabase.flushMemtable(database);
        try (CompactRangeOptions options = new CompactRangeOptions()) {
            options.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kSkip)
                    .setAllowWriteStall(true);
            database.compactRange(database.getDefaultColumnFamily(), null, null, options);
            return true;
        } catch (RocksDBException e) {
            if (GuardedDatabase.hasCode(e, Status.Code.Incomplete)) {
                return false;
            }
            throw e;
        }
    }
}
