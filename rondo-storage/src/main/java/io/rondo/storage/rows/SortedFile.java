package io.rondo.storage.rows;

import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.storage.index.FileIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A file in RocksDB's table format, with block checksums. The methods of the event loop hand the I/O to other threads. */
final class SortedFile implements RowFile {
    private final RowDatabase database;
    private final RowStoreHost host;
    private final LoopRowStore loop;
    private final Path path;
    private final FileIndex index = new FileIndex();
    private long firstToken = Long.MAX_VALUE;
    private long lastToken;

    /** Guarded by {@code this}, like {@code isDiscarded}, because a discard can overtake another task. */
    private @Nullable SstFileWriter writer;

    private boolean isDiscarded;

    SortedFile(RowDatabase database, RowStoreHost host, LoopRowStore loop) {
        this.database = database;
        this.host = host;
        this.loop = loop;
        this.path = database.createImportPath();
    }

    @Override
    public void append(List<Write.Put> rows, Runnable onWritten) {
        firstToken = Math.min(firstToken, Keys.getToken(rows.getFirst().key()));
        lastToken = Keys.getToken(rows.getLast().key());
        execute(() -> writeRows(rows), onWritten);
    }

    @Override
    public void finish(Runnable onFinished) {
        execute(this::finishFile, onFinished);
    }

    @Override
    public void ingest(long journalPosition, LongConsumer onDurable) {
        loop.ingestFile(journalPosition, path, firstToken, lastToken, index, onDurable);
    }

    @Override
    public void discard() {
        execute(this::deleteFile, () -> {});
    }

    /** Runs {@code task} on another thread, and {@code continuation} on the event loop if it succeeds. */
    private void execute(BlockingTask task, Runnable continuation) {
        host.executeImport(() -> {
            try {
                task.run();
                host.executeOnLoop(loop.getLoopIndex(), continuation);
            } catch (IOException | RocksDBException e) {
                host.onFailure(GuardedDatabase.translateException(e));
            }
        });
    }

    private synchronized void writeRows(List<Write.Put> rows) throws RocksDBException {
        if (isDiscarded) {
            return;
        }
        if (writer == null) {
            writer = database.openFileWriter(path, false);
        }
        for (Write.Put row : rows) {
            index.addRow(row);
            writer.put(row.key(), row.value());
        }
    }

    private synchronized void finishFile() throws RocksDBException {
        if (writer != null) {
            writer.finish();
            closeWriter();
        }
    }

    private synchronized void deleteFile() throws IOException {
        isDiscarded = true;
        closeWriter();
        Files.deleteIfExists(path);
    }

    private void closeWriter() {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }
}
