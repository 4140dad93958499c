package io.rondo.storage.rows;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write.DeleteInterval;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Merges the frozen buffers of all loops into one table file, in slices, and ingests it together with their watermarks.
 *
 * <p>Java cannot put a range tombstone into such a file, so those reach the database first. Until the ingestion the buffers hide
 * that from reads, and after a crash the replay repeats the deletion and all later writes.
 */
final class Flush implements AutoCloseable {
    /** Range tombstones slow every read of their file, so an interval with few rows is deleted row by row. */
    private static final int MAX_POINT_DELETES = 256;

    /** The time for a key and for a database seek, as the number of bytes that take as long to write. */
    private static final int KEY_COST_BYTES = 128;

    private static final int SEEK_COST_BYTES = 4096;

    private record Source(EntryCursor cursor, TreePrefetcher prefetcher, ByteBuffer keyView, ByteBuffer valueView)
            implements Comparable<Source> {
        /** No two loops have a token in common. */
        @Override
        public int compareTo(Source other) {
            return Long.compare(cursor.getToken(), other.cursor.getToken());
        }
    }

    private final RowDatabase database;
    private final List<FrozenBuffer> buffers;
    private final Path path;
    private final SstFileWriter file;
    private final Queue<Source> sources = new PriorityQueue<>();
    private final Queue<DeleteInterval> intervals =
            new PriorityQueue<>(Comparator.comparing(DeleteInterval::key, Keys.ORDER));

    /** The database's keys in the interval that was last taken from {@link #intervals}. */
    private final Queue<byte[]> deletedKeys = new ArrayDeque<>();

    private record FinishedFile(StoreMetadata oldMetadata, StoreMetadata newMetadata) {}

    private @Nullable FinishedFile finished;

    Flush(RowDatabase database, List<FrozenBuffer> buffers) throws IOException, RocksDBException {
        this.database = database;
        this.buffers = buffers;
        for (FrozenBuffer frozen : buffers) {
            // The keys that the database lists for a damaged interval can change.
            for (DeleteInterval repair : frozen.repairs().toDeletions()) {
                database.deleteRange(repair);
            }
            intervals.addAll(frozen.buffer().getDeletedIntervals().getAll());
            EntryCursor cursor = frozen.buffer().createCursor(StoreMetadata.ROWS_START, StoreMetadata.ROWS_END, false);
            if (cursor.advance()) {
                sources.add(new Source(
                        cursor,
                        frozen.buffer().createPrefetcher(),
                        cursor.getArena().createView(),
                        cursor.getArena().createView()));
            }
        }
        path = database.createImportPath();
        file = database.openFileWriter(path, true);
    }

    /** Does the work of about {@code sliceBytes}, and returns whether more remains. */
    boolean runSlice(int sliceBytes) throws IOException, RocksDBException {
        if (finished != null) {
            return false;
        }
        for (long costBytes = 0; costBytes < sliceBytes; ) {
            if (deletedKeys.isEmpty() && !intervals.isEmpty()) {
                startDeletion(intervals.remove());
                costBytes += SEEK_COST_BYTES;
            } else if (deletedKeys.isEmpty() && sources.isEmpty()) {
                finished = finishFile();
                break;
            } else {
                costBytes += KEY_COST_BYTES + writeNextKey();
            }
        }
        return true;
    }

    private void startDeletion(DeleteInterval interval) throws IOException {
        List<byte[]> keys = database.listKeys(interval.key(), interval.end(), MAX_POINT_DELETES);
        if (keys == null) {
            database.deleteRange(interval);
        } else {
            deletedKeys.addAll(keys);
        }
    }

    /** Returns the number of bytes written. */
    private long writeNextKey() throws RocksDBException {
        if (deletedKeys.isEmpty()) {
            return writeNextEntry();
        }
        int order = 1;
        if (!sources.isEmpty()) {
            EntryCursor cursor = sources.element().cursor();
            order = cursor.getArena().compareKey(cursor.getEntry(), deletedKeys.element());
        }
        if (order > 0) {
            file.delete(deletedKeys.element());
            return deletedKeys.remove().length;
        }
        if (order == 0) {
            deletedKeys.remove();
        }
        return writeNextEntry();
    }

    private long writeNextEntry() throws RocksDBException {
        Source source = sources.element();
        long token = source.cursor().getToken();
        EntryArena entries = source.cursor().getArena();
        int entry = source.cursor().getEntry();
        long byteCount = entries.selectKey(entry, source.keyView()).remaining();
        if (entries.isDeleted(entry)) {
            file.delete(entries.getKey(entry));
        } else {
            byteCount += entries.selectValue(entry, source.valueView()).remaining();
            file.put(source.keyView(), source.valueView());
        }
        if (!source.cursor().advance()) {
            sources.remove();
        } else if (source.cursor().getToken() != token) {
            source.prefetcher().prefetchAfter(source.cursor().getToken());
            sources.add(sources.remove());
        }
        return byteCount;
    }

    private FinishedFile finishFile() throws IOException, RocksDBException {
        database.flushRangeDeletions();
        StoreMetadata oldMetadata = database.getMetadata();
        StoreMetadata newMetadata = oldMetadata;
        for (FrozenBuffer frozen : buffers) {
            newMetadata = newMetadata.withFlushOf(frozen);
        }
        for (Row row : newMetadata.toRows()) {
            file.put(row.key(), row.value());
        }
        for (FrozenBuffer frozen : buffers) {
            for (Row row : frozen.indexRows()) {
                file.put(row.key(), row.value());
            }
        }
        file.finish();
        return new FinishedFile(oldMetadata, newMetadata);
    }

    /** Ingests the file. Returns false if damage was recorded meanwhile, which the file's metadata would erase. */
    boolean tryCommit() throws IOException {
        FinishedFile finishedFile = requireNonNull(finished, "the flush has slices left");
        return database.tryIngestFlush(path, finishedFile.oldMetadata(), finishedFile.newMetadata());
    }

    List<FrozenBuffer> getBuffers() {
        return buffers;
    }

    @Override
    public void close() {
        file.close();
    }
}
