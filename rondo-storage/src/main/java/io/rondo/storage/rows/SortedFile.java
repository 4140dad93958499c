package io.rondo.storage.rows;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.storage.index.FileIndex;
import io.rondo.storage.table.LayerMerge;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A file in RocksDB's table format, with block checksums. The methods of the event loop hand the I/O to other threads. */
final class SortedFile implements RowFile {
    private static final int USUAL_KEY_BYTES = 256;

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
        execute(() -> writeRows(rows), onWritten);
    }

    @Override
    public void appendBlocks(RowBlocks blocks, Runnable onWritten) {
        execute(() -> writeBlocks(blocks), onWritten);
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
            recordRow(row.key(), row.value().length);
            writer.put(row.key(), row.value());
        }
    }

    private synchronized void writeBlocks(RowBlocks blocks) throws IOException, RocksDBException {
        if (isDiscarded) {
            return;
        }
        SstFileWriter openWriter = requireNonNull(writer, "a file must start with rows");
        try (LayerMerge rows = new LayerMerge(blocks);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer keyBuffer = arena.allocate(USUAL_KEY_BYTES).asByteBuffer();
            while (rows.advance()) {
                byte[] key = rows.getKey();
                if (key.length > keyBuffer.capacity()) {
                    keyBuffer = arena.allocate(2L * key.length).asByteBuffer();
                }
                ByteBuffer value = rows.getValue();
                recordRow(key, value.remaining());
                openWriter.put(keyBuffer.clear().put(key).flip(), value);
            }
        }
    }

    private void recordRow(byte[] key, int valueLength) {
        lastToken = Keys.getToken(key);
        firstToken = Math.min(firstToken, lastToken);
        index.addRow(key, valueLength);
        host.getBackgroundBudget().pauseTaskIfDue();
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
