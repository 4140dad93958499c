package io.rondo.storage.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A journal of two loops over a {@link MemoryDirectory}, with text records, driven by the test's thread. */
public final class JournalFixture implements JournalHost, FlushTracker {
    static final int LOOP_COUNT = 2;
    static final int SEGMENT_BYTES = 512;
    static final JournalOptions OPTIONS = new JournalOptions(LOOP_COUNT, SEGMENT_BYTES, 2, 4 * SEGMENT_BYTES, 1 << 20);

    final MemoryDirectory directory = new MemoryDirectory();
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    final List<IOException> failures = new ArrayList<>();
    final long[] unflushedPositions = {Long.MAX_VALUE, Long.MAX_VALUE};
    long flushedWriteCount;
    long requiredWriteCount;
    int flushRequestCount;
    boolean hasDiskSpace = true;
    public SharedJournal journal;

    private final SplittableRandom random = new SplittableRandom(1);

    public JournalFixture() throws IOException {
        reopen();
    }

    void reopen() throws IOException {
        tasks.clear();
        failures.clear();
        journal = SharedJournal.open(directory, OPTIONS, this, this, random);
    }

    public int getDiskOperationCount() {
        return Integer.MAX_VALUE - directory.remainingOperationCount;
    }

    public void setDiskOperationListener(Runnable listener) {
        directory.operationListener = listener;
    }

    LoopJournal getLoop(int loopIndex) {
        return journal.getJournal(loopIndex);
    }

    public long append(int loopIndex, String record) {
        long position = getLoop(loopIndex).append(buffer -> buffer.writeCharSequence(record, UTF_8));
        getLoop(loopIndex).requestSync();
        return position;
    }

    long appendAndSync(int loopIndex, String record) {
        long position = append(loopIndex, record);
        journal.maintainSegments();
        if (journal.writeFrame()) {
            journal.syncFrame();
        }
        return position;
    }

    void releaseAll(int loopIndex) {
        getLoop(loopIndex).release(getLoop(loopIndex).getEndPosition());
        journal.maintainSegments();
    }

    NavigableMap<Long, String> replay(int loopIndex) {
        NavigableMap<Long, String> records = new TreeMap<>();
        getLoop(loopIndex).replay((position, record) -> records.put(position, record.toString(UTF_8)));
        return records;
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    @Override
    public void requestCommit() {}

    @Override
    public void requestMaintenance() {}

    @Override
    public void executeRead(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        tasks.add(task);
    }

    @Override
    public void onSynced(int loopIndex) {}

    @Override
    public void onFailure(IOException cause) {
        failures.add(cause);
    }

    @Override
    public long getUnflushedPosition(int loopIndex) {
        return unflushedPositions[loopIndex];
    }

    @Override
    public boolean hasSpaceForFile(long byteCount) {
        return hasDiskSpace;
    }

    @Override
    public void requestFlush() {
        flushRequestCount++;
    }

    @Override
    public void requireFlushedWriteCount(long writeCount) {
        requiredWriteCount = writeCount;
    }

    @Override
    public long getFlushedWriteCount() {
        return flushedWriteCount;
    }
}
