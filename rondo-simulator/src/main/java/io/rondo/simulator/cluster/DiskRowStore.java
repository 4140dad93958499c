package io.rondo.simulator.cluster;

import io.rondo.storage.budget.BackgroundBudget;
import io.rondo.storage.rows.RowStoreHost;
import io.rondo.storage.rows.RowStoreOptions;
import io.rondo.storage.rows.RowWriter;
import io.rondo.storage.rows.SharedRowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rocksdb.RocksDB;

/**
 * Runs the production row store of one process on a real directory. Each of its tasks is one event of the simulation, so a crash can
 * follow any of them. Only RocksDB's compactions run on other threads.
 */
public final class DiskRowStore implements RowStoreHost {
    static final int WRITE_BUFFER_BYTES = 1 << 20;

    private static final int CACHE_BYTES = 256 << 10;
    private static final long STEP_MICROS = 200;

    private final NodeProcess process;
    private final NodeStorage storage;
    private final BackgroundBudget budget = new BackgroundBudget(1, () -> 0);
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final SharedRowStore store;
    private volatile boolean isWritingRequested;
    private long stepCount;

    DiskRowStore(NodeProcess process, NodeStorage storage, Path directory) throws IOException {
        this.process = process;
        this.storage = storage;
        RocksDB.loadLibrary();
        boolean isNew = Files.notExists(directory);
        int loopCount = process.getMachine().getDataDirectory().getLoopCount();
        store = new SharedRowStore(
                new RowStoreOptions(Files.createDirectories(directory), loopCount, CACHE_BYTES, WRITE_BUFFER_BYTES),
                this,
                isNew);
        process.schedule(STEP_MICROS, this::runStep);
    }

    public SharedRowStore getStore() {
        return store;
    }

    /** The number of tasks and writer steps so far. */
    public long getStepCount() {
        return stepCount;
    }

    @Override
    public void requestWriting() {
        isWritingRequested = true;
    }

    @Override
    public void executeLookup(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void executeScan(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void executeImport(Runnable task) {
        tasks.add(task);
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
        return budget;
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        tasks.add(() -> storage.executeOnLoop(loopIndex, task));
    }

    @Override
    public void requestSync(int loopIndex) {
        storage.getJournal(loopIndex).requestSync();
    }

    @Override
    public long getSyncedPosition(int loopIndex) {
        return storage.getJournal(loopIndex).getSyncedPosition();
    }

    @Override
    public boolean isReplaying(int loopIndex) {
        return storage.getJournal(loopIndex).isReplaying();
    }

    @Override
    public void onFailure(IOException cause) {
        throw new UncheckedIOException(cause);
    }

    /** Loses the writes that are not flushed. */
    void close() {
        try {
            store.close();
        } catch (IOException exception) {
            onFailure(exception);
        }
    }

    private void runStep() {
        Runnable task = tasks.poll();
        if (task != null) {
            stepCount++;
            task.run();
        } else if (isWritingRequested) {
            isWritingRequested = false;
            RowWriter.Progress progress = store.getWriter().runStep();
            if (progress != RowWriter.Progress.IDLE) {
                requestWriting();
            }
            stepCount += progress == RowWriter.Progress.ADVANCED ? 1 : 0;
        }
        process.schedule(STEP_MICROS, this::runStep);
    }
}
