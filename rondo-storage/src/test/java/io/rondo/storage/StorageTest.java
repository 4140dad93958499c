package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The facade with its threads, on the file system. The test's thread acts as both event loops. */
@Timeout(120)
class StorageTest implements StorageHost {
    private static final int LOOP_COUNT = 2;
    private static final int VALUE_BYTES = 1000;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @TempDir
    private Path temporaryDirectory;

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        tasks.add(task);
    }

    @Override
    public void wakeLoop(int loopIndex) {
        tasks.add(() -> {});
    }

    @Override
    public void onFatalError(Throwable cause) {
        failures.add(cause);
    }

    private Storage openStorage(String name) throws IOException {
        tasks.clear();
        return Storage.open(
                new StorageOptions(temporaryDirectory.resolve(name), LOOP_COUNT, StorageOptions.MIN_MEMORY_BYTES),
                this);
    }

    private void runTasksUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            assertThat(failures).isEmpty();
            Runnable task = tasks.poll(10, TimeUnit.MILLISECONDS);
            if (task != null) {
                task.run();
            }
        }
    }

    private static List<Write> createWrites(long token, long value) {
        return List.of(new Write.Put(
                Keys.getTokenStart(token),
                ByteBuffer.allocate(VALUE_BYTES).putLong(value).array()));
    }

    private static long appendRecord(Journal journal, long token, long value) {
        return journal.append(buffer -> buffer.writeLong(token).writeLong(value).writeZero(VALUE_BYTES));
    }

    /** Journals and writes one row for each of {@code tokenCount} tokens, and waits for the sync. */
    private void writeRows(Storage storage, int tokenCount, long value) throws InterruptedException {
        for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
            Journal journal = storage.getJournal(loopIndex);
            for (int token = loopIndex; token < tokenCount; token += LOOP_COUNT) {
                storage.getRowStore(loopIndex).write(appendRecord(journal, token, value), createWrites(token, value));
            }
            journal.requestSync();
            runTasksUntil(() -> journal.getSyncedPosition() == journal.getEndPosition());
        }
    }

    private static void replayJournals(Storage storage) {
        for (int i = 0; i < LOOP_COUNT; i++) {
            int loopIndex = i;
            storage.getJournal(loopIndex)
                    .replay((position, record) -> storage.getRowStore(loopIndex)
                            .write(position, createWrites(record.readLong(), record.readLong())));
        }
    }

    private void assertRows(Storage storage, int tokenCount, long expectedValue) throws InterruptedException {
        List<Page> pages = new ArrayList<>();
        for (int token = 0; token < tokenCount; token++) {
            storage.getRowStore(token % LOOP_COUNT)
                    .read(List.of(Span.ofKey(Keys.getTokenStart(token))), PageSource.MAX_READ_BYTES, pages::addAll);
        }
        runTasksUntil(() -> pages.size() == tokenCount);
        assertThat(pages)
                .allSatisfy(page -> assertThat(
                                ByteBuffer.wrap(page.rows().getFirst().value()).getLong())
                        .isEqualTo(expectedValue));
    }

    /** Replaces a subdirectory of one data directory with that of another. */
    private void copySubdirectory(String sourceName, String targetName, String subdirectory) throws IOException {
        Path target =
                Files.createDirectories(temporaryDirectory.resolve(targetName).resolve(subdirectory));
        for (Path file : listFiles(targetName, subdirectory)) {
            Files.delete(file);
        }
        for (Path file : listFiles(sourceName, subdirectory)) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }

    private List<Path> listFiles(String name, String subdirectory) throws IOException {
        try (Stream<Path> files = Files.list(temporaryDirectory.resolve(name).resolve(subdirectory))) {
            return files.toList();
        }
    }

    private void createStorage(String name, int tokenCount) throws IOException, InterruptedException {
        try (Storage storage = openStorage(name)) {
            writeRows(storage, tokenCount, 1);
        }
    }

    @Test
    void replayRestoresUnflushedRowsInBoundedMemory() throws Exception {
        try (Storage storage = openStorage("loaded")) {
            for (int token = 0; token < 20_000; token++) {
                appendRecord(storage.getJournal(token % LOOP_COUNT), token, 1);
                storage.getJournal(token % LOOP_COUNT).requestSync();
            }
        }
        try (Storage storage = openStorage("loaded")) {
            replayJournals(storage);
            assertThat(storage.getMetric(StorageMetric.ROW_BACKLOG_BYTES)).isLessThan(5 << 20);
            assertRows(storage, 20_000, 1);
        }
    }

    @Test
    void journalStaysBoundedWhenFewRowsAreOverwritten() throws Exception {
        long durableOffset;
        assertThat(Storage.exists(temporaryDirectory.resolve("node"))).isFalse();
        try (Storage storage = openStorage("node")) {
            for (int round = 1; round <= 600; round++) {
                writeRows(storage, 100, round);
                releaseJournals(storage);
            }
            runTasksUntil(() -> {
                // A release that follows a flush lets the journal delete segments.
                appendEmptyRecords(storage);
                return storage.getMetric(StorageMetric.JOURNAL_DISK_BYTES) <= 30 << 20;
            });
            durableOffset = storage.getDurableOffset();
        }
        assertThat(Storage.exists(temporaryDirectory.resolve("node"))).isTrue();
        try (Storage storage = openStorage("node")) {
            assertThat(storage.getRecoveredOffset())
                    .isGreaterThanOrEqualTo(durableOffset)
                    .isGreaterThan(60_000_000);
            assertRows(storage, 100, 600);
        }
    }

    private static void appendEmptyRecords(Storage storage) {
        for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
            storage.getJournal(loopIndex).append(_ -> {});
        }
        releaseJournals(storage);
    }

    private static void releaseJournals(Storage storage) {
        for (int loopIndex = 0; loopIndex < LOOP_COUNT; loopIndex++) {
            storage.getJournal(loopIndex).release(storage.getJournal(loopIndex).getEndPosition());
        }
    }

    @Test
    void idleNodeFreesTheSpaceOfADroppedRange() throws Exception {
        try (Storage storage = openStorage("node")) {
            Journal journal = storage.getJournal(0);
            SplittableRandom random = new SplittableRandom(1);
            for (int token = 0; token < 60_000; token++) {
                byte[] value = new byte[VALUE_BYTES];
                random.nextBytes(value);
                storage.getRowStore(0)
                        .write(journal.append(_ -> {}), List.of(new Write.Put(Keys.getTokenStart(token), value)));
                journal.requestSync();
                runTasksUntil(() -> !storage.getRowStore(0).isBacklogged());
            }
            runTasksUntil(() -> storage.getMetric(StorageMetric.ROW_DISK_BYTES) > 50 << 20);
            Write drop = new Write.DeleteInterval(Keys.getTokenStart(0), Keys.getTokenEnd(60_000));
            storage.getRowStore(0).write(journal.append(_ -> {}), List.of(drop));
            journal.requestSync();
            runTasksUntil(() -> storage.getMetric(StorageMetric.ROW_DISK_BYTES) < 25 << 20);
        }
    }

    @Test
    void journalOlderThanTheRowsIsCorruption() throws Exception {
        createStorage("loaded", 10);
        createStorage("empty", 0);
        copySubdirectory("empty", "loaded", "journal");
        assertThatThrownBy(() -> openStorage("loaded")).isInstanceOf(CorruptStorageException.class);
    }

    @Test
    void anyMissingRowFileCostsTheRowsButNotTheJournal() throws Exception {
        createStorage("original", 10);
        for (String namePart : List.of("CURRENT", "MANIFEST", ".sst")) {
            copySubdirectory("original", namePart, "journal");
            copySubdirectory("original", namePart, "rows");
            for (Path file : listFiles(namePart, "rows")) {
                if (file.getFileName().toString().contains(namePart)) {
                    Files.delete(file);
                }
            }
            try (Storage storage = openStorage(namePart)) {
                replayJournals(storage);
                assertThat(storage.getRecoveredOffset()).isGreaterThan(10L * VALUE_BYTES);
                assertThat(storage.getRowStore(0).getDamage().intersectsToken(4))
                        .as(namePart)
                        .isTrue();
            }
        }
    }

    @Test
    void directoryInUseIsRefused() throws Exception {
        try (Storage storage = openStorage("node")) {
            assertThatThrownBy(() -> openStorage("node"))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("LOCK");
            writeRows(storage, 2, 1);
        }
    }
}
