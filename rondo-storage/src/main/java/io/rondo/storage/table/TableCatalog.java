package io.rondo.storage.table;

import io.rondo.protocol.row.RowBlocks;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the table files of a database. A lookup sees the rows as of the last {@link #refresh}, without the memtable. A
 * compaction removes only garbage, so a refresh after it only frees the space of its inputs. The first refresh reads only the
 * {@linkplain TableFile summaries}, and files then become resident in the background, up to a memory budget. Thread-safe.
 */
public final class TableCatalog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableCatalog.class);

    private final Executor backgroundExecutor;
    private final long budgetBytes;
    private final List<TableSet> sets = new ArrayList<>();
    private volatile @Nullable TableSet currentSet;
    private boolean isBalancing;
    private volatile long memoryBytes;
    private volatile List<Long> levelBytes = List.of(0L);

    /**
     * @param backgroundExecutor loads files, and closes them, which blocks if they are deleted
     * @param budgetBytes the limit for {@link #getMemoryBytes}, which new files exceed until older ones are evicted
     */
    public TableCatalog(Executor backgroundExecutor, long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.backgroundExecutor = backgroundExecutor;
    }

    /**
     * Starts to read {@code span}, which lies within one token. Never blocks. The caller must close the result.
     *
     * @param targetReadBytes a read of one file takes no further block once it has this length
     * @throws IOException if RocksDB must read the span
     */
    public TableLookup startLookup(Span span, int targetReadBytes) throws IOException {
        TableSet set = retainCurrentSet();
        try {
            return new TableLookup(set, span, targetReadBytes);
        } catch (IOException e) {
            set.release();
            throw e;
        }
    }

    /** See {@link TableExport}. */
    public RowBlocks readBlocks(byte[] start, byte[] end, int targetBytes) throws IOException {
        TableSet set = retainCurrentSet();
        try {
            return TableExport.readBlocks(set, start, end, targetBytes);
        } finally {
            set.release();
        }
    }

    /** Whether the Bloom filters prove that no file has {@code key}. Never blocks. */
    public boolean isCertainlyAbsent(byte[] key) {
        try {
            TableSet set = retainCurrentSet();
            try {
                return !set.mayContain(key);
            } finally {
                set.release();
            }
        } catch (IOException _) {
            return false;
        }
    }

    /** Repairs the index, filter, properties and footer of an open file from memory, and returns whether they were damaged. */
    public boolean restoreMetadata(SstFileMetaData description) throws IOException {
        if (currentSet == null) {
            return false;
        }
        TableSet set = retainCurrentSet();
        try {
            TableFile file = findFile(set, description);
            return file != null && file.restoreMetadata();
        } finally {
            set.release();
        }
    }

    /**
     * The fraction of a file that each of {@code filters} removes, or null if the file has been deleted or is unreadable. Blocks on the disk.
     *
     * @param phase from 0 to 1; selects the sampled blocks
     */
    public double @Nullable [] estimateGarbageRatios(
            SstFileMetaData description, List<RowFilter> filters, double phase) {
        try {
            TableSet set = retainCurrentSet();
            try {
                TableFile file = findFile(set, description);
                return file == null ? null : GarbageSample.estimateRatios(file, description.size(), filters, phase);
            } finally {
                set.release();
            }
        } catch (IOException _) {
            return null; // Reads and the scrub report damage.
        }
    }

    private static @Nullable TableFile findFile(TableSet set, SstFileMetaData description) {
        return set.streamMembers()
                .filter(member -> member.name().endsWith(description.fileName()))
                .findAny()
                .map(TableSet.Member::file)
                .orElse(null);
    }

    private TableSet retainCurrentSet() throws IOException {
        for (TableSet set = currentSet; set != null; set = currentSet) {
            if (set.tryRetain()) {
                return set;
            }
        }
        throw new UnreadableTableException("the table files are not open yet");
    }

    /** RocksDB lists its files by level: in level 0 from the newest, and in the others in key order. */
    public synchronized void refresh(RocksDB database) {
        List<LiveFileMetaData> descriptions = database.getLiveFilesMetaData();
        Map<String, @Nullable TableFile> openFiles = new HashMap<>();
        TableSet previousSet = currentSet;
        if (previousSet != null) {
            previousSet.streamMembers().forEach(member -> openFiles.put(member.name(), member.file()));
        } else {
            descriptions.parallelStream()
                    .map(description -> tryOpenFile(getName(description), false))
                    .filter(Objects::nonNull)
                    .toList()
                    .forEach(file -> openFiles.put(file.getPath().toString(), file));
        }
        List<List<TableSet.Member>> sortedRuns = new ArrayList<>();
        List<Long> newLevelBytes = new ArrayList<>(List.of(0L));
        for (LiveFileMetaData description : descriptions) {
            int level = description.level();
            if (level == 0 || level >= newLevelBytes.size()) {
                sortedRuns.add(new ArrayList<>());
                newLevelBytes.addAll(Collections.nCopies(level + 1 - newLevelBytes.size(), 0L));
            }
            newLevelBytes.set(level, newLevelBytes.get(level) + description.size());
            String name = getName(description);
            TableFile file = openFiles.get(name);
            sortedRuns
                    .getLast()
                    .add(new TableSet.Member(
                            name,
                            description.smallestKey(),
                            description.largestKey(),
                            file != null ? file : tryOpenFile(name, true)));
        }
        levelBytes = List.copyOf(newLevelBytes);
        publishFiles(sortedRuns);
    }

    private static String getName(LiveFileMetaData description) {
        return Path.of(description.path(), description.fileName()).toString();
    }

    private void publishFiles(List<List<TableSet.Member>> sortedRuns) {
        TableSet set = new TableSet(sortedRuns, () -> backgroundExecutor.execute(this::closeUnusedFiles));
        sets.add(set);
        replaceCurrentSet(set);
        scheduleBalancing();
    }

    private synchronized void scheduleBalancing() {
        TableSet set = currentSet;
        if (set == null || isBalancing) {
            return;
        }
        List<TableFile> files =
                ResidencyPlan.selectFilesToReopen(set.streamFiles().toList(), budgetBytes);
        if (!files.isEmpty()) {
            isBalancing = true;
            backgroundExecutor.execute(() -> reopenFiles(files));
        }
    }

    /** Reads without the lock, so that no flush waits. */
    private void reopenFiles(List<TableFile> files) {
        Map<TableFile, TableFile> replacements = new HashMap<>();
        for (TableFile file : files) {
            TableFile replacement = tryOpenFile(file.getPath().toString(), !file.isResident());
            if (replacement == null) {
                file.markUnopenable();
            } else {
                replacements.put(file, replacement);
            }
        }
        closeFiles(publishReplacements(replacements));
    }

    /** Returns the replacements of the files that have left the database meanwhile. */
    private synchronized Set<TableFile> publishReplacements(Map<TableFile, TableFile> replacements) {
        isBalancing = false;
        Set<TableFile> unusedFiles = new HashSet<>(replacements.values());
        TableSet set = currentSet;
        if (set != null) {
            set.streamFiles().map(replacements::get).forEach(unusedFiles::remove);
            publishFiles(set.replaceFiles(replacements));
        }
        return unusedFiles;
    }

    private static @Nullable TableFile tryOpenFile(String name, boolean isResident) {
        try {
            return new TableFile(Path.of(name), isResident);
        } catch (NoSuchFileException _) {
            return null; // Most likely a compaction has just ended, and another refresh follows.
        } catch (IOException e) {
            LOGGER.warn("Cannot load {}, so its reads are slower: {}", name, e.getMessage());
            return null;
        }
    }

    /** Forgets the files of a database that is being closed. Its successor may reuse their names. */
    public synchronized void clear() {
        replaceCurrentSet(null);
    }

    private void replaceCurrentSet(@Nullable TableSet set) {
        TableSet previousSet = currentSet;
        currentSet = set;
        memoryBytes = set == null
                ? 0
                : set.streamFiles().mapToLong(TableFile::getMemoryBytes).sum();
        if (previousSet != null) {
            previousSet.release();
        }
    }

    /** The size of the current files' indexes and filters. */
    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** The size of each level, up to the last that has files. */
    public List<Long> getLevelBytes() {
        return levelBytes;
    }

    private void closeUnusedFiles() {
        closeFiles(removeSets(TableSet::isUnused));
    }

    /** Returns the files that only the removed sets had. */
    private synchronized Set<TableFile> removeSets(Predicate<TableSet> condition) {
        List<TableSet> removedSets = sets.stream().filter(condition).toList();
        sets.removeAll(removedSets);
        Set<TableFile> files = new HashSet<>();
        removedSets.stream().flatMap(TableSet::streamFiles).forEach(files::add);
        sets.stream().flatMap(TableSet::streamFiles).forEach(files::remove);
        return files;
    }

    private static void closeFiles(Set<TableFile> files) {
        for (TableFile file : files) {
            try {
                file.close();
            } catch (IOException e) {
                LOGGER.warn("Cannot close a table file", e);
            }
        }
    }

    /** No lookup may continue afterwards. */
    @Override
    public void close() {
        synchronized (this) {
            currentSet = null;
        }
        closeFiles(removeSets(_ -> true));
    }
}
