package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.storage.CorruptStorageException;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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
    private static final byte[] FORMAT_VERSION = {1};
    private static final int FORMAT_VERSION_INDEX = -1;
    private static final byte[] FORMAT_VERSION_KEY = createMetadataKey(FORMAT_VERSION_INDEX);

    private final DatabaseOptions options;
    private final RocksDB database;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final ReadOptions readOptions = new ReadOptions();
    private final ReadOptions flushedReadOptions = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);

    private final EnvOptions fileOptions = new EnvOptions().setBytesPerSync(1 << 20);
    private final Path importDirectory;
    private final AtomicLong importCount = new AtomicLong();
    private final long recoveredVersion;
    private volatile long ingestedVersion;

    private RowDatabase(DatabaseOptions options, RocksDB database, Path importDirectory) throws RocksDBException {
        this.recoveredVersion = findHighestFileNumber(database);
        this.importDirectory = importDirectory;
        this.options = options;
        this.database = database;
    }

    /** Opens the database. Unless {@code isNew} is set, a missing database is corruption. */
    static RowDatabase open(RowStoreOptions storeOptions, boolean isNew) throws IOException {
        if (!isNew && !hasManifest(storeOptions.directory())) {
            throw new CorruptStorageException("the row store in " + storeOptions.directory() + " is missing");
        }
        DatabaseOptions options = new DatabaseOptions(storeOptions, isNew);
        RowDatabase database;
        try {
            database = new RowDatabase(
                    options,
                    RocksDB.open(options.getOptions(), storeOptions.directory().toString()),
                    storeOptions.directory().resolve("import"));
        } catch (RocksDBException e) {
            options.close();
            throw translateException(e);
        }
        try {
            database.checkFormatVersion();
            database.deleteImports();
            return database;
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** RocksDB reports a missing manifest as an ordinary I/O error. Its file {@code CURRENT} names the manifest. */
    private static boolean hasManifest(Path directory) throws IOException {
        Path pointer = directory.resolve("CURRENT");
        if (!DurableFiles.exists(pointer)) {
            return false;
        }
        String manifestName =
                Files.readString(pointer, StandardCharsets.ISO_8859_1).strip();
        return manifestName.matches("MANIFEST-\\d+") && DurableFiles.exists(directory.resolve(manifestName));
    }

    private void checkFormatVersion() throws IOException {
        try {
            byte[] version = database.get(FORMAT_VERSION_KEY);
            if (version == null) {
                database.put(writeOptions, FORMAT_VERSION_KEY, FORMAT_VERSION);
            } else if (!Arrays.equals(version, FORMAT_VERSION)) {
                throw new IOException("the row store has format version %s; supported version: %s"
                        .formatted(Arrays.toString(version), Arrays.toString(FORMAT_VERSION)));
            }
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    /** Deletes the files of the copies that the last process left unfinished. */
    private void deleteImports() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(importDirectory))) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /** A key above the end of the highest token, where no span reaches. */
    private static byte[] createMetadataKey(int index) {
        byte[] prefix = Keys.getTokenEnd(Long.MAX_VALUE);
        return ByteBuffer.allocate(prefix.length + Integer.BYTES)
                .put(prefix)
                .putInt(index)
                .array();
    }

    static byte[] getWatermarkKey(int loopIndex) {
        return createMetadataKey(loopIndex);
    }

    /** The last change of {@code loopIndex} that would survive a crash. */
    Watermark readFlushedWatermark(int loopIndex) throws IOException {
        try {
            return Watermark.decode(database.get(flushedReadOptions, getWatermarkKey(loopIndex)));
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    /** Reads a span that is a single key without touching a file, or returns null if that is impossible. */
    @Nullable
    Page readKeyFromMemory(Span span) {
        Holder<byte[]> holder = new Holder<>();
        if (!database.keyMayExist(readOptions, span.start(), holder)) {
            return Page.EMPTY;
        }
        byte[] value = holder.getValue();
        // RocksDB can also report an empty value when it has stopped short of reading a file.
        return value == null || value.length == 0 ? null : PageBuilder.createKeyPage(span, value);
    }

    Page readPage(Span span) throws IOException {
        byte[] end = span.end();
        try {
            if (end == null) {
                return PageBuilder.createKeyPage(span, database.get(readOptions, span.start()));
            }
            try (Cursor cursor = new Cursor(span.start(), end, 0)) {
                return cursor.readPage(span);
            }
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    /** The keys of an interval, or null if it has more than {@code maxKeys} rows, or a run of as many tombstones. */
    @Nullable
    List<byte[]> listKeys(byte[] start, byte[] end, int maxKeys) throws IOException {
        try (Cursor cursor = new Cursor(start, end, maxKeys)) {
            return cursor.listKeys(maxKeys);
        } catch (RocksDBException e) {
            if (hasCode(e, Status.Code.Incomplete)) {
                return null;
            }
            throw translateException(e);
        }
    }

    /** Applies a batch atomically. Blocks while compaction is too far behind. */
    void write(WriteBatch batch) throws IOException {
        try {
            database.write(writeOptions, batch);
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    Path createImportPath() {
        return importDirectory.resolve(importCount.incrementAndGet() + ".sst");
    }

    SstFileWriter createFileWriter() {
        return new SstFileWriter(fileOptions, options.getOptions());
    }

    /** Moves finished files into the database, durably. It first flushes a memtable that has keys within their bounds. */
    void ingestFiles(List<Path> files) throws IOException {
        try (IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
            long version = findHighestFileNumber(database) + 1;
            database.ingestExternalFile(
                    files.stream().map(Path::toString).toList(),
                    ingestOptions.setMoveFiles(true).setSnapshotConsistency(false));
            ingestedVersion = version;
        } catch (RocksDBException e) {
            throw translateException(e);
        }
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
        return recoveredVersion;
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
        try (FlushOptions flushOptions = new FlushOptions()) {
            database.flush(flushOptions.setWaitForFlush(isBlocking).setAllowWriteStall(true));
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    long getProperty(String name) throws IOException {
        try {
            return database.getLongProperty(name);
        } catch (RocksDBException e) {
            throw translateException(e);
        }
    }

    private static boolean hasCode(RocksDBException exception, Status.Code code) {
        return exception.getStatus() != null && exception.getStatus().getCode() == code;
    }

    static IOException translateException(RocksDBException exception) {
        return hasCode(exception, Status.Code.Corruption)
                ? new CorruptStorageException("the row store is damaged: " + exception.getMessage(), exception)
                : new IOException("the row store failed: " + exception.getMessage(), exception);
    }

    /** Closes the database without flushing it. No other call may be in progress. */
    @Override
    public void close() {
        database.close();
        flushedReadOptions.close();
        readOptions.close();
        writeOptions.close();
        fileOptions.close();
        options.close();
    }

    /** An iterator over one interval, with the native objects that must outlive it. */
    private final class Cursor implements AutoCloseable {
        private final byte[] start;
        private final byte[] end;
        private final Slice lowerBound;
        private final Slice upperBound;
        private final ReadOptions cursorOptions;
        private final RocksIterator iterator;

        /** A {@code maxSkippedKeys} of 0 means no limit. */
        Cursor(byte[] start, byte[] end, int maxSkippedKeys) {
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
