package io.rondo.storage.rows;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** One event loop's flushes and ingested files. Each is a {@link Change} without writes, which orders it among the others. */
final class RowImporter {
    /** Queues a change without writes, and returns its sequence. */
    @FunctionalInterface
    interface ChangeSink {
        long addChange(long journalPosition, @Nullable Path file);
    }

    private record Waiter(long sequence, Runnable task) {}

    private final RowDatabase database;
    private final RowStoreHost host;
    private final int loopIndex;
    private final RowCache cache;
    private final ChangeSink sink;
    /** At most one for each copy in progress, in the order of their sequences. */
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    RowImporter(RowDatabase database, RowStoreHost host, int loopIndex, RowCache cache, ChangeSink sink) {
        this.database = database;
        this.host = host;
        this.loopIndex = loopIndex;
        this.cache = cache;
        this.sink = sink;
    }

    SortedFile createFile() {
        return new SortedFile(database, this);
    }

    /** A replay repeats the writes at the watermark's own position, so the watermark must pass {@code writePosition}. */
    void flush(long writePosition, long journalPosition, Runnable onFlushed) {
        waiters.add(new Waiter(
                sink.addChange(journalPosition, null),
                () -> execute(() -> database.flushBeyond(loopIndex, writePosition), onFlushed)));
    }

    void ingest(long journalPosition, Path file, long firstToken, long lastToken, LongConsumer onDurable) {
        waiters.add(new Waiter(sink.addChange(journalPosition, file), () -> {
            cache.removeTokens(firstToken, lastToken);
            onDurable.accept(database.getIngestedVersion());
        }));
    }

    void requireVersion(long version) {
        if (database.getRecoveredVersion() < version) {
            try {
                database.declareRollback(version);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** The database holds the changes up to {@code sequence}, and no read that began before can still fill the cache. */
    void onTrimmed(long sequence) {
        while (!waiters.isEmpty() && waiters.getFirst().sequence() <= sequence) {
            waiters.removeFirst().task().run();
        }
    }

    /** Runs {@code task} on another thread, and {@code continuation} on the event loop if it succeeds. */
    void execute(BlockingTask task, Runnable continuation) {
        host.executeImport(() -> {
            try {
                task.run();
                host.executeOnLoop(loopIndex, continuation);
            } catch (RocksDBException e) {
                host.onFailure(GuardedDatabase.translateException(e));
            } catch (IOException e) {
                host.onFailure(e);
            }
        });
    }
}
