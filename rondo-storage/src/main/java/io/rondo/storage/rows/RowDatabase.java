package io.rondo.storage.rows;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Holder;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB database, without its write-ahead log. Memtables are flushed in order, so after a crash it holds a prefix
 * of the batches. Thread-safe.
 */
final class RowDatabase implements AutoCloseable {
    private static final Duration FLUSH_RETRY_DELAY = Duration.ofMillis(10);

    private final DatabaseDirectory directory;
    private final GuardedDatabase guarded;
    private final ReadOptions readOptions = new ReadOptions();
    private final ReadOptions flushedReadOptions = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);

    private final EnvOptions fileOptions = new EnvOptions().setBytesPerSync(1 << 20);
    private final long recoveredFileNumber;
    private volatile long ingestedVersion;

    /** Opens the database. Unless {@code isNew} is set, a missing database means that all rows are lost. */
    RowDatabase(RowStoreOptions options, RowStoreHost host, boolean isNew) throws IOException {
        directory = new DatabaseDirectory(options.directory());
        guarded = GuardedDatabase.open(directory, options, host, isNew);
        recoveredFileNumber = guarded.execute(RowDatabase::findHighestFileNumber);
    }

    StoreMetadata getMetadata() {
        return guarded.getMetadata();
    }

    KeyIntervals getDamage() {
        return guarded.getDamage();
    }

    void markRepaired(Write.DeleteInterval deletion) {
        guarded.markRepaired(deletion);
    }

    void declareRollback(long lostCount) throws IOException {
        guarded.declareRollback(lostCount);
    }

    /** The last change of {@code loopIndex} that would survive a crash. */
    Watermark readFlushedWatermark(int loopIndex) throws IOException {
        return guarded.execute(
                database -> Watermark.decode(database.get(flushedReadOptions, StoreMetadata.createKey(loopIndex))));
    }

    /** Reads a span that is a single key without touching a file, or returns null if that is impossible. */
    @Nullable
    Page readKeyFromMemory(Span span) {
        return guarded.tryExecute(database -> readKeyFromMemory(database, span));
    }

    private @Nullable Page readKeyFromMemory(RocksDB database, Span span) {
        Holder<byte[]> holder = new Holder<>();
        if (!database.keyMayExist(readOptions, span.start(), holder)) {
            return Page.EMPTY;
        }
        byte[] value = holder.getValue();
        // RocksDB can also report an empty value when it has stopped short of reading a file.
        return value == null || value.length == 0 ? null : PageBuilder.createKeyPage(span, value);
    }

    Page readPage(Span span) throws IOException {
        return guarded.execute(database -> {
            byte[] end = span.end();
            if (end == null) {
                return PageBuilder.createKeyPage(span, database.get(readOptions, span.start()));
            }
            try (Cursor cursor = new Cursor(database, span.start(), end, 0)) {
                return cursor.readPage(span);
            }
        });
    }

    /** The keys of an interval, or null if it has more than {@code maxKeys} rows, or a run of as many tombstones. */
    @Nullable
    List<byte[]> listKeys(byte[] start, byte[] end, int maxKeys) throws IOException {
        return guarded.<@Nullable List<byte[]>>execute(database -> {
            try (Cursor cursor = new Cursor(database, start, end, maxKeys)) {
                return cursor.listKeys(maxKeys);
            } catch (RocksDBException e) {
                if (GuardedDatabase.hasCode(e, Status.Code.Incomplete)) {
                    return null;
                }
                throw e;
            }
        });
    }

    /** Applies the batch of {@code encoder} and the updated metadata atomically. */
    void write(BatchEncoder encoder, UnaryOperator<StoreMetadata> update) throws IOException {
        guarded.commit(update, (database, metadata) -> writeBatch(database, encoder, metadata));
    }

    private static void writeBatch(RocksDB database, BatchEncoder encoder, StoreMetadata metadata)
            throws RocksDBException {
        metadata.toRows().forEach(row -> encoder.put(row.key(), row.value()));
        try (WriteBatch batch = encoder.build();
                WriteOptions writeOptions = new WriteOptions()) {
            database.write(writeOptions.setDisableWAL(true), batch);
        }
    }

    static void writeMetadata(RocksDB database, StoreMetadata metadata) throws RocksDBException {
        writeBatch(database, new BatchEncoder(), metadata);
        flush(database, true);
    }

    Path createImportPath() {
        return directory.createImportPath();
    }

    SstFileWriter createFileWriter() {
        return new SstFileWriter(fileOptions, guarded.getOptions().getOptions());
    }

    /** Moves finished files into the database, durably. It first flushes a memtable that has keys within their bounds. */
    void ingestFiles(List<Path> files) throws IOException {
        ingestedVersion = guarded.execute(database -> {
            try (IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
                long fileNumber = findHighestFileNumber(database) + 1;
                database.ingestExternalFile(
                        files.stream().map(Path::toString).toList(),
                        ingestOptions.setMoveFiles(true).setSnapshotConsistency(false));
                return getMetadata().addGeneration(fileNumber);
            }
        });
    }

    /**
     * A file number that the database holds or exceeds from the last ingestion on: compaction raises the numbers, and a
     * deletion is flushed to a later file with the watermarks, which are never deleted.
     */
    long getIngestedVersion() {
        return ingestedVersion;
    }

    /** The highest file number at the time of opening. RocksDB itself accepts a manifest that has lost its end. */
    long getRecoveredVersion() {
        return getMetadata().addGeneration(recoveredFileNumber);
    }

    /** Names have the form {@code /000123.sst}. */
    private static long findHighestFileNumber(RocksDB database) throws RocksDBException {
        return database.getLiveFiles(false).files.stream()
                .filter(name -> name.endsWith(".sst"))
                .mapToLong(name -> Long.parseLong(name, 1, name.length() - ".sst".length(), 10))
                .max()
                .orElse(0);
    }

    /** Waits until the flushed watermark of a loop is above {@code journalPosition}. Concurrent callers share a flush. */
    synchronized void flushBeyond(int loopIndex, long journalPosition) throws IOException {
        if (readFlushedWatermark(loopIndex).journalPosition() <= journalPosition) {
            flush(true);
        }
    }

    /** Starts to flush the memtable, unless a flush is in progress. */
    void requestFlush() throws IOException {
        if (getProperty("rocksdb.num-immutable-mem-table") == 0) {
            flush(false);
        }
    }

    void flush(boolean isBlocking) throws IOException {
        guarded.execute(database -> {
            flush(database, isBlocking);
            return true;
        });
    }

    /** RocksDB refuses a flush while all its memtables wait for earlier ones. */
    private static void flush(RocksDB database, boolean isBlocking) throws RocksDBException {
        while (true) {
            try (FlushOptions flushOptions = new FlushOptions()) {
                database.flush(flushOptions.setWaitForFlush(isBlocking).setAllowWriteStall(true));
                return;
            } catch (RocksDBException e) {
                if (!GuardedDatabase.hasCode(e, Status.Code.TryAgain)) {
                    throw e;
                }
                LockSupport.parkNanos(FLUSH_RETRY_DELAY.toNanos());
            }
        }
    }

    long getProperty(String name) throws IOException {
        return guarded.execute(database -> database.getLongProperty(name));
    }

    /** Closes the database without flushing it. No other call may be in progress. */
    @Override
    public void close() {
        guarded.close();
        flushedReadOptions.close();
        readOptions.close();
        fileOptions.close();
    }

    /** An iterator over one interval, with the native objects that must outlive it. */
    private static final class Cursor implements AutoCloseable {
        private final byte[] start;
        private final byte[] end;
        private final Slice lowerBound;
        private final Slice upperBound;
        private final ReadOptions cursorOptions;
        private final RocksIterator iterator;

        /** A {@code maxSkippedKeys} of 0 means no limit. */
        Cursor(RocksDB database, byte[] start, byte[] end, int maxSkippedKeys) {
            this.start = start;
            this.end = end;
            lowerBound = new Slice(start);
            upperBound = new Slice(end);
            // The prefix filters apply within a token.
            boolean isSingleToken = Keys.getToken(start) == Keys.getToken(end);
            cursorOptions = new ReadOptions()
                    .setIterateLowerBound(lowerBound)
                    .setIterateUpperBound(upperBound)
                    .setTotalOrderSeek(!isSingleToken)
                    .setPrefixSameAsStart(isSingleToken)
                    .setMaxSkippableInternalKeys(maxSkippedKeys);
            iterator = database.newIterator(cursorOptions);
        }

        Page readPage(Span span) throws RocksDBException {
            PageBuilder page = new PageBuilder(span);
            if (span.isReversed()) {
                // The upper bound excludes a row at end itself.
                iterator.seekForPrev(end);
            } else {
                iterator.seek(start);
            }
            while (iterator.isValid()) {
                page.add(new Row(iterator.key(), iterator.value()));
                if (page.isFull()) {
                    break;
                } else if (span.isReversed()) {
                    iterator.prev();
                } else {
                    iterator.next();
                }
            }
            iterator.status();
            return page.build();
        }

        @Nullable
        List<byte[]> listKeys(int maxKeys) throws RocksDBException {
            List<byte[]> keys = new ArrayList<>();
            for (iterator.seek(start); iterator.isValid(); iterator.next()) {
                if (keys.size() == maxKeys) {
                    return null;
                }
                keys.add(iterator.key());
            }
            iterator.status();
            return keys;
        }

        @Override
        public void close() {
            iterator.close();
            cursorOptions.close();
            upperBound.close();
            lowerBound.close();
        }
    }
}
