package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.storage.linux.AioContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the reads of concurrent loops with sorted maps, while real threads flush, ingest, compact and delete table files. */
class ConcurrentRowsTest implements StorageHost {
    private static final int LOOP_COUNT = 2;
    private static final int STEP_COUNT = Integer.getInteger("rondo.storage.steps", 20_000);
    private static final long SEED = Long.getLong("rondo.seed", 1);
    private static final int TOKEN_COUNT = 20_000;
    private static final int ROWS_PER_TOKEN = 600;
    private static final int MAX_PENDING_COUNT = 200;

    private final List<Queue<Runnable>> tasks = Stream.<Queue<Runnable>>generate(ConcurrentLinkedQueue::new)
            .limit(LOOP_COUNT)
            .toList();
    private final AtomicInteger finishedLoopCount = new AtomicInteger();

    @Test
    void readsMatchTheModel(@TempDir Path directory) throws Exception {
        try (Storage storage =
                        Storage.open(new StorageOptions(directory, LOOP_COUNT, StorageOptions.MIN_MEMORY_BYTES), this);
                ExecutorService threads = Executors.newFixedThreadPool(LOOP_COUNT)) {
            CompletableFuture.allOf(IntStream.range(0, LOOP_COUNT)
                            .mapToObj(index ->
                                    CompletableFuture.runAsync(new Loop(storage, index)::runToCompletion, threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .get();
            assertThat(storage.getMetric(StorageMetric.ROW_FILE_READS)).isGreaterThan(STEP_COUNT / 4);
        }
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

    private static List<String> describeRows(Page page) {
        return page.rows().stream()
                .map(row -> Arrays.toString(row.key()) + "=" + Arrays.hashCode(row.value()))
                .toList();
    }

    private static byte[] createKey(long token, int rowIndex) {
        return ByteBuffer.wrap(Keys.allocate(token, 1 + Short.BYTES))
                .put(Keys.TOKEN_LENGTH, rowIndex < 4 ? Keys.WRITE_ONCE_KIND : 2)
                .putShort(Keys.TOKEN_LENGTH + 1, (short) rowIndex)
                .array();
    }

    private final class Loop {
        private final Storage storage;
        private final int loopIndex;
        private final RowStore rows;
        private final SplittableRandom random;
        private final NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(Keys.ORDER);
        private int pendingCount;

        Loop(Storage storage, int loopIndex) {
            this.storage = storage;
            this.loopIndex = loopIndex;
            rows = storage.getRowStore(loopIndex);
            random = new SplittableRandom(SEED * LOOP_COUNT + loopIndex);
        }

        /** A flush needs every loop, so each runs until all have finished. */
        void runToCompletion() {
            try {
                runSteps();
                finishedLoopCount.incrementAndGet();
                runLoopUntil(() -> finishedLoopCount.get() == LOOP_COUNT);
            } catch (RuntimeException | AssertionError e) {
                onFatalError(e);
                throw e;
            }
        }

        private void runSteps() {
            for (int step = 1; step <= STEP_COUNT; step++) {
                // Each loop has one half of the ring.
                long token = ((long) loopIndex << 63) | (HashCommon.mix((long) drawLogUniform(TOKEN_COUNT)) >>> 1);
                if (step % 2000 == 0) {
                    replaceByIngestion(token);
                } else if (random.nextInt(3) == 0) {
                    writeRows(createWrites(token));
                } else {
                    checkRead(createSpan(token));
                }
                runLoopUntil(() -> pendingCount < MAX_PENDING_COUNT && !rows.isBacklogged());
            }
            runLoopUntil(() -> pendingCount == 0);
        }

        private List<? extends Write> createWrites(long token) {
            int rowIndex = drawLogUniform(ROWS_PER_TOKEN);
            byte[] key = createKey(token, rowIndex);
            return switch (random.nextInt(16)) {
                case 0 -> List.of(new Write.Delete(key));
                case 1 ->
                    List.of(new Write.DeleteInterval(
                            key, createKey(token, rowIndex + 1 + random.nextInt(ROWS_PER_TOKEN))));
                case 2, 3 -> createPuts(token);
                default -> List.of(new Write.Put(key, createValue(drawLogUniform(60_000))));
            };
        }

        private List<Write.Put> createPuts(long token) {
            return IntStream.rangeClosed(0, random.nextInt(ROWS_PER_TOKEN))
                    .mapToObj(rowIndex -> new Write.Put(createKey(token, rowIndex), createValue(random.nextInt(60))))
                    .toList();
        }

        /** Half of it is compressible. */
        private byte[] createValue(int length) {
            byte[] prefix = new byte[length / 2];
            random.nextBytes(prefix);
            return Arrays.copyOf(prefix, length);
        }

        private Span createSpan(long token) {
            int rowIndex = drawLogUniform(ROWS_PER_TOKEN);
            return random.nextBoolean()
                    ? Span.ofKey(createKey(token, rowIndex))
                    : new Span(
                            createKey(token, rowIndex),
                            createKey(token, rowIndex + 1 + random.nextInt(ROWS_PER_TOKEN)),
                            random.nextBoolean(),
                            1 + drawLogUniform(2 * ROWS_PER_TOKEN),
                            random.nextBoolean() ? Span.UNLIMITED : 1 + drawLogUniform(100_000));
        }

        private int drawLogUniform(int bound) {
            return (int) Math.pow(bound, random.nextDouble()) - 1;
        }

        private void checkRead(Span span) {
            pendingCount++;
            rows.read(List.of(span), PageSource.MAX_READ_BYTES, pages -> {
                pendingCount--;
                Page expected = span.readFrom(expectedRows);
                assertThat(describeRows(pages.getFirst())).isEqualTo(describeRows(expected));
                assertThat(pages.getFirst().isTruncated()).isEqualTo(expected.isTruncated());
            });
        }

        /** Returns the journal position. */
        private long writeRows(List<? extends Write> writes) {
            writes.forEach(write -> write.applyTo(expectedRows));
            long position = appendRecord();
            rows.write(position, List.copyOf(writes));
            return position;
        }

        private void replaceByIngestion(long token) {
            long position =
                    writeRows(List.of(new Write.DeleteInterval(Keys.getTokenStart(token), Keys.getTokenEnd(token))));
            awaitCallback(callback -> rows.flush(position, appendRecord(), callback));
            List<Write.Put> puts = createPuts(token);
            RowFile file = rows.createFile();
            awaitCallback(callback -> file.append(puts, callback));
            awaitCallback(file::finish);
            awaitCallback(callback -> file.ingest(appendRecord(), _ -> callback.run()));
            puts.forEach(put -> put.applyTo(expectedRows));
        }

        private long appendRecord() {
            Journal journal = storage.getJournal(loopIndex);
            long position = journal.append(buffer -> buffer.writeByte(0));
            journal.requestSync();
            return position;
        }

        private void awaitCallback(Consumer<Runnable> operation) {
            pendingCount++;
            operation.accept(() -> pendingCount--);
            runLoopUntil(() -> pendingCount == 0);
        }

        private void runLoopUntil(BooleanSupplier condition) {
            long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
            for (runIteration(); !condition.getAsBoolean(); runIteration()) {
                assertThat(deadlineNanos - System.nanoTime())
                        .as("nanoseconds until the timeout")
                        .isPositive();
                LockSupport.parkNanos(10_000);
            }
        }

        private void runIteration() {
            storage.getDirectReader(loopIndex).reapReads();
            for (Queue<Runnable> queue = tasks.get(loopIndex); !queue.isEmpty(); ) {
                queue.remove().run();
            }
            storage.getDirectReader(loopIndex).submitReads(AioContext.NO_EVENT_DESCRIPTOR);
        }
    }
}
