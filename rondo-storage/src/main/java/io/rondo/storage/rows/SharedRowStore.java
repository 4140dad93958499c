package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.storage.journal.FlushTracker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The rows of a node. It has no threads of its own; one thread at a time calls {@link #writeBatch}. */
public final class SharedRowStore implements FlushTracker, AutoCloseable {
    /** Range tombstones slow every read of their memtable, so an interval with few rows is deleted row by row. */
    private static final int MAX_POINT_DELETES = 256;

    private static final long MAX_BATCH_BYTES_PER_LOOP = 1 << 20;

    private final RowDatabase database;
    private final RowStoreHost host;
    private final List<LoopRowStore> loops;
    private final long maxBatchBytesPerLoop;
    private final BatchEncoder encoder = new BatchEncoder();

    /** Set after a batch is lost. A later batch would carry a watermark that covers the lost changes. */
    private boolean hasFailed;

    private boolean hasDroppedTokens;

    private SharedRowStore(RowStoreOptions options, RowDatabase database, RowStoreHost host, List<LoopRowStore> loops) {
        this.database = database;
        this.host = host;
        this.loops = loops;
        maxBatchBytesPerLoop = Math.min(MAX_BATCH_BYTES_PER_LOOP, options.maxBacklogBytes() / 4 + 1);
    }

    /** Opens the store. Unless {@code isNew} is set, a missing database means that all rows are lost. */
    public static SharedRowStore open(RowStoreOptions options, RowStoreHost host, boolean isNew) throws IOException {
        RowDatabase database = new RowDatabase(options, host, isNew);
        List<LoopRowStore> loops = new ArrayList<>();
        try {
            for (int loopIndex = 0; loopIndex < options.loopCount(); loopIndex++) {
                loops.add(
                        new LoopRowStore(options, database, host, loopIndex, database.readFlushedWatermark(loopIndex)));
            }
        } catch (IOException e) {
            database.close();
            throw e;
        }
        return new SharedRowStore(options, database, host, List.copyOf(loops));
    }

    public LoopRowStore getRowStore(int loopIndex) {
        return loops.get(loopIndex);
    }

    /**
     * Writes changes whose journal records are synced to the database, as one sorted batch that holds only the last
     * write to each key. Returns whether more such changes are waiting.
     */
    public boolean writeBatch() {
        if (hasFailed) {
            return false;
        }
        Overlay batch = new Overlay();
        List<List<Change>> changesByLoop = new ArrayList<>();
        boolean hasMoreChanges = false;
        for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
            List<Change> changes = new ArrayList<>();
            hasMoreChanges |= loops.get(loopIndex)
                    .getQueue()
                    .moveSyncedChanges(host.getSyncedPosition(loopIndex), maxBatchBytesPerLoop, changes);
            changes.forEach(batch::add);
            changesByLoop.add(changes);
        }
        if (changesByLoop.stream().allMatch(List::isEmpty)) {
            return false;
        }
        try {
            ingestFiles(changesByLoop);
            encodeRows(batch);
            database.write(encoder, metadata -> addChanges(metadata, changesByLoop));
        } catch (IOException e) {
            hasFailed = true;
            loops.forEach(loop -> loop.getQueue().markFailed());
            host.onFailure(e);
            return false;
        }
        for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
            if (!changesByLoop.get(loopIndex).isEmpty()) {
                LoopRowStore loop = loops.get(loopIndex);
                loop.getQueue()
                        .setWrittenSequence(
                                changesByLoop.get(loopIndex).getLast().sequence());
                host.executeOnLoop(loopIndex, loop::trimOverlay);
            }
        }
        return hasMoreChanges;
    }

    /** Files go first, so that later writes of the same batch replace their rows. */
    private void ingestFiles(List<List<Change>> changesByLoop) throws IOException {
        List<Path> files = new ArrayList<>();
        for (List<Change> changes : changesByLoop) {
            for (Change change : changes) {
                if (change.file() != null) {
                    files.add(change.file());
                }
            }
        }
        if (!files.isEmpty()) {
            database.ingestFiles(files);
        }
    }

    private void encodeRows(Overlay batch) throws IOException {
        for (DeletedIntervals.Interval interval : batch.getDeletedIntervals().getAll()) {
            List<byte[]> keys = database.listKeys(interval.start(), interval.end(), MAX_POINT_DELETES);
            if (keys == null) {
                encoder.deleteRange(interval.start(), interval.end());
                hasDroppedTokens |= Keys.getToken(interval.start()) != Keys.getToken(interval.end());
            } else {
                keys.forEach(encoder::delete);
            }
        }
        batch.forEachEntry(entry -> {
            if (entry.value() == null) {
                encoder.delete(entry.key());
            } else {
                encoder.put(entry.key(), entry.value());
            }
        });
    }

    /** Whether a range of tokens was deleted since the last {@link #reclaimSpace}. Call on the writing thread. */
    public boolean hasDroppedTokens() {
        return hasDroppedTokens;
    }

    /** Starts a flush, because compaction frees deleted ranges only once their tombstones are in a file. */
    public void reclaimSpace() {
        hasDroppedTokens = false;
        try {
            database.flush(false);
        } catch (IOException e) {
            host.onFailure(e);
        }
    }

    private static StoreMetadata addChanges(StoreMetadata metadata, List<List<Change>> changesByLoop) {
        StoreMetadata result = metadata;
        for (int loopIndex = 0; loopIndex < changesByLoop.size(); loopIndex++) {
            List<Change> changes = changesByLoop.get(loopIndex);
            if (!changes.isEmpty()) {
                result = result.withChanges(
                        loopIndex,
                        new Watermark(
                                changes.getLast().sequence(), changes.getLast().journalPosition()),
                        changes.stream()
                                .flatMap(change -> change.repairs().stream())
                                .toList());
            }
        }
        return result;
    }

    @Override
    public long getUnflushedPosition(int loopIndex) throws IOException {
        long addedSequence = loops.get(loopIndex).getQueue().getAddedSequence();
        Watermark flushed = database.readFlushedWatermark(loopIndex);
        return flushed.sequence() >= addedSequence ? Long.MAX_VALUE : flushed.journalPosition();
    }

    @Override
    public void requestFlush() throws IOException {
        database.requestFlush();
    }

    /** Flushes every written batch and waits for that. */
    public void flush() throws IOException {
        database.flush(true);
    }

    @Override
    public long getFlushedWriteCount() throws IOException {
        long writeCount = 0;
        for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
            writeCount += database.readFlushedWatermark(loopIndex).sequence();
        }
        return database.getMetadata().addGeneration(writeCount);
    }

    @Override
    public void requireFlushedWriteCount(long writeCount) throws IOException {
        if (getFlushedWriteCount() < writeCount) {
            database.declareRollback(writeCount);
        }
    }

    public long getDiskBytes() throws IOException {
        return database.getProperty("rocksdb.total-sst-files-size");
    }

    public long getPendingCompactionBytes() throws IOException {
        return database.getProperty("rocksdb.estimate-pending-compaction-bytes");
    }

    /** Closes the store without flushing it. No other call may be in progress. */
    @Override
    public void close() {
        loops.forEach(LoopRowStore::close);
        database.close();
    }
}
