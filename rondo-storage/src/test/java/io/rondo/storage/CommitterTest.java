package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.rondo.protocol.host.Journal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loops that commit to real files. */
@Timeout(300)
class CommitterTest implements StorageHost {
    private static final int LOOP_COUNT = 3;
    private static final int RECORD_COUNT = 400;
    private static final int OVERSIZED_RECORD_BYTES = 3 << 20;

    private final List<BlockingQueue<Runnable>> tasks = Stream.<BlockingQueue<Runnable>>generate(
                    LinkedBlockingQueue::new)
            .limit(LOOP_COUNT)
            .toList();

    @TempDir
    private Path directory;

    @Test
    void recordsOfConcurrentLoopsAreReadableOnceSyncedAndAfterARestart() throws Exception {
        try (Storage storage = openStorage();
                ExecutorService threads = Executors.newFixedThreadPool(LOOP_COUNT)) {
            List<Callable<Boolean>> loops = IntStream.range(0, LOOP_COUNT)
                    .<Callable<Boolean>>mapToObj(loopIndex -> () -> {
                        appendAndReadRecords(storage, loopIndex);
                        return true;
                    })
                    .toList();
            for (Future<Boolean> loop : threads.invokeAll(loops)) {
                loop.get();
            }
        }
        try (Storage storage = openStorage()) {
            for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
                List<byte[]> records = replayRecords(storage, loopIndex);
                assertThat(records).hasSize(RECORD_COUNT);
                for (int index = 0; index < RECORD_COUNT; index++) {
                    assertThat(records.get(index)).isEqualTo(createRecord(loopIndex, index));
                }
            }
        }
    }

    @Test
    void closeFinishesTheSubmittedCommitAndTheRequestedOne() throws IOException {
        try (Storage storage = openStorage()) {
            for (int index = 0; index < 3; index++) {
                appendRecord(storage, 0, index);
            }
        }
        try (Storage storage = openStorage()) {
            assertThat(replayRecords(storage, 0))
                    .containsExactly(createRecord(0, 0), createRecord(0, 1), createRecord(0, 2));
        }
    }

    @Test
    void threadSealsTheLogAfterTheLastCommitOfALoop() throws Exception {
        try (Storage storage = openStorage()) {
            appendRecord(storage, 0, 0);

            runLoopUntil(0, () -> storage.getMetric(StorageMetric.JOURNAL_SYNCS) >= 2);

            assertThat(storage.getMetric(StorageMetric.JOURNAL_SYNCS)).isEqualTo(2);
        }
    }

    private void appendAndReadRecords(Storage storage, int loopIndex) {
        Journal journal = storage.getJournal(loopIndex);
        long[] positions = new long[RECORD_COUNT];
        for (int index = 0; index < RECORD_COUNT; index++) {
            positions[index] = appendRecord(storage, loopIndex, index);
            runLoopUntil(loopIndex, () -> journal.getSyncedPosition() == journal.getEndPosition());
            List<byte[]> records = new ArrayList<>();
            journal.read(
                    new long[] {positions[index / 2], positions[index]},
                    Integer.MAX_VALUE,
                    (position, reader) -> reader.apply(position),
                    records::addAll);
            runLoopUntil(loopIndex, () -> !records.isEmpty());
            assertThat(records.getFirst()).isEqualTo(createRecord(loopIndex, index / 2));
            assertThat(records.getLast()).isEqualTo(createRecord(loopIndex, index));
        }
    }

    private void runLoopUntil(int loopIndex, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.interrupted()).isFalse();
            Stream.ofNullable(tasks.get(loopIndex).poll()).forEach(Runnable::run);
            LockSupport.parkNanos(10_000);
        }
    }

    private static long appendRecord(Storage storage, int loopIndex, int index) {
        Journal journal = storage.getJournal(loopIndex);
        long position = journal.append(buffer -> buffer.writeBytes(createRecord(loopIndex, index)));
        journal.requestSync();
        return position;
    }

    private static List<byte[]> replayRecords(Storage storage, int loopIndex) {
        List<byte[]> records = new ArrayList<>();
        storage.getJournal(loopIndex).replay((_, record) -> records.add(ByteBufUtil.getBytes(record)));
        return records;
    }

    /** Records within a block, across blocks, and one that exceeds a segment. */
    private static byte[] createRecord(int loopIndex, int index) {
        SplittableRandom random = new SplittableRandom((long) index * LOOP_COUNT + loopIndex);
        byte[] record = new byte
                [index == 100 * (loopIndex + 1)
                        ? OVERSIZED_RECORD_BYTES
                        : random.nextInt(index % 2 == 0 ? 200 : 30_000)];
        random.nextBytes(record);
        return record;
    }

    private Storage openStorage() throws IOException {
        return Storage.open(new StorageOptions(directory, LOOP_COUNT, StorageOptions.MIN_MEMORY_BYTES), this);
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        tasks.get(loopIndex).add(task);
    }

    @Override
    public void wakeLoop(int loopIndex) {}

    @Override
    public void onFatalError(Throwable cause) {
        tasks.forEach(queue -> queue.add(() -> {
            throw new AssertionError(cause);
        }));
    }
}
