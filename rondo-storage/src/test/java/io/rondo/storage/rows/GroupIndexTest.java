package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

class GroupIndexTest {
    private static final int DENSE_GROUP = 1;
    private static final int SPARSE_GROUP = 300;
    private static final int TOKEN_COUNT = 600;

    /** Spreads the tokens over three segments of the index. */
    private static final long TOKEN_STRIDE = (3L << 52) / TOKEN_COUNT;

    private static final byte[] END = Keys.getTokenEnd((3L << 52) - 1);

    @TempDir
    private Path directory;

    private final NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(Keys.ORDER);
    private final NavigableMap<Long, Write> journal = new TreeMap<>();
    private RowStoreFixture fixture;
    private long position;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new RowStoreFixture(directory);
        fixture.syncedPosition = Long.MAX_VALUE;
    }

    @AfterEach
    void closeStore() throws IOException {
        fixture.close();
    }

    @Test
    void scanOfSparseGroupReadsNoOtherRowAlsoAfterACrash() throws IOException {
        writeDenseAndSparseRows();
        fixture.flushWrites();
        write(createRow(9, SPARSE_GROUP, 0));
        assertThat(scanRows(SPARSE_GROUP, 2)).hasSize(4);

        crashAndReplay();
        assertThat(scanRows(SPARSE_GROUP, 100)).hasSize(4);
    }

    /** Without any of its rows, the store is that of an earlier release. */
    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE})
    void incompleteIndexIsIgnoredAndRebuilt(int deletedRowCount) throws IOException, RocksDBException {
        writeDenseAndSparseRows();
        fixture.flushWrites();
        fixture.close();
        try (RocksDB database = RocksDB.open(directory.toString());
                RocksIterator iterator = database.newIterator()) {
            iterator.seek(StoreMetadata.createIndexPrefix(0));
            for (int count = 0; count < deletedRowCount && iterator.isValid(); count++, iterator.next()) {
                database.delete(iterator.key());
            }
            GuardedDatabase.flushMemtable(database);
        }
        fixture.reopen();

        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSizeGreaterThan(TOKEN_COUNT);
        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSize(3);
        write(createRow(0, DENSE_GROUP, 0));
        fixture.flushWrites();
        crashAndReplay();
        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSize(3);
    }

    @Test
    void indexOfRelease060KeepsItsListsAndHidesNoWriteOnceKey() throws IOException, RocksDBException {
        writeDenseAndSparseRows();
        Write.Put outcome = createWriteOnceRow(9, 5_000);
        write(outcome);
        fixture.flushWrites();
        removeStoredBound();

        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSize(3);
        write(createWriteOnceRow(0, 1));
        fixture.flushWrites();
        crashAndReplay();
        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSize(3);
        assertThat(fixture.readPage(Span.ofKey(outcome.key())).rows()).hasSize(1);

        byte[] newKey = createWriteOnceRow(9, 6_000).key();
        assertThat(fixture.getLoop().getGroupIndex().isAboveAllFiles(newKey)).isFalse();
        fixture.readPage(Span.ofInterval(Keys.getTokenStart(0), END));
        fixture.runTasks();
        assertThat(fixture.getLoop().getGroupIndex().isAboveAllFiles(newKey)).isTrue();
        assertThat(fixture.readPage(Span.ofKey(outcome.key())).rows()).hasSize(1);
    }

    /** The root is the last row of an index that no import has invalidated. */
    private void removeStoredBound() throws IOException, RocksDBException {
        fixture.close();
        try (RocksDB database = RocksDB.open(directory.toString());
                RocksIterator iterator = database.newIterator()) {
            iterator.seekForPrev(StoreMetadata.createIndexPrefix(1));
            database.put(iterator.key(), Arrays.copyOf(iterator.value(), 2 * Long.BYTES));
            GuardedDatabase.flushMemtable(database);
        }
        fixture.reopen();
    }

    @Test
    void damagedInvalidationHidesNoImportedRow() throws IOException {
        writeDenseAndSparseRows();
        importRow(createRow(9, SPARSE_GROUP, 0));
        fixture.close();
        Path invalidationFile;
        try (Stream<Path> files = Files.list(directory)) {
            // The newest file holds the imported row.
            invalidationFile = files.filter(file -> file.toString().endsWith(".sst"))
                    .sorted(Comparator.reverseOrder())
                    .toList()
                    .get(1);
        }
        byte[] bytes = Files.readAllBytes(invalidationFile);
        bytes[10] ^= 1;
        Files.write(invalidationFile, bytes);

        fixture.reopen();

        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void groupThatWasDenseIsIndexedOnceItIsSparse() {
        writeDenseAndSparseRows();
        IntStream.range(0, TOKEN_COUNT).forEach(index -> write(createRow(index, 2, 0)));
        IntStream.range(1, TOKEN_COUNT)
                .forEach(index -> write(new Write.Delete(createRow(index, 2, 0).key())));

        assertThat(scanRows(2, 100)).hasSizeGreaterThan(100);
        assertThat(scanRows(2, 100)).hasSize(1);
    }

    @Test
    void compactedTokensLeaveTheIndexAfterAScan() throws IOException {
        IntStream.range(0, 4).forEach(index -> write(createRow(index, SPARSE_GROUP, 9)));
        removeGroupByCompaction(SPARSE_GROUP);
        scanRows(SPARSE_GROUP, 100);
        write(createRow(TOKEN_COUNT - 1, DENSE_GROUP, 0));
        fixture.flushWrites();
        long readCount = countReads();

        assertThat(scanRows(SPARSE_GROUP, 100)).isEmpty();
        assertThat(countReads()).isEqualTo(readCount);
    }

    @Test
    void newWriteOnceKeysNeedNoFileRead() throws IOException {
        IntStream.range(0, TOKEN_COUNT).forEach(index -> write(createWriteOnceRow(index, 1)));
        for (int flush = 0; flush < 10; flush++) {
            IntStream.range(0, TOKEN_COUNT).forEach(index -> write(createRow(index, DENSE_GROUP, 0)));
            fixture.flushWrites();
        }
        crashAndReplay();

        for (int index = 0; index < 20 * TOKEN_COUNT; index++) {
            byte[] key = createWriteOnceRow(index % TOKEN_COUNT, 2 + index).key();
            assertThat(fixture.readPage(Span.ofKey(key)).rows()).isEmpty();
        }
        assertThat(fixture.getLoop().getReadCount(ReadSource.FILES)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOnceKeyIsFoundAfterAFlushOrAnImportAndACrash(boolean isImported) throws IOException {
        write(createWriteOnceRow(0, 1));
        Write.Put row = createWriteOnceRow(9, 5);
        if (isImported) {
            importRow(row);
        } else {
            write(row);
            fixture.flushWrites();
        }
        assertThat(fixture.readPage(Span.ofKey(row.key())).rows()).hasSize(1);

        fixture.crash();
        assertThat(fixture.readPage(Span.ofKey(row.key())).rows()).hasSize(1);

        fixture.crash();
        scanRows(SPARSE_GROUP, 100);
        assertThat(fixture.readPage(Span.ofKey(row.key())).rows()).hasSize(1);
    }

    private static Write.Put createWriteOnceRow(int tokenIndex, int time) {
        byte[] key = ByteBuffer.wrap(Keys.allocate(tokenIndex * TOKEN_STRIDE, 1 + Integer.BYTES))
                .put(Keys.TOKEN_LENGTH, Keys.WRITE_ONCE_KIND)
                .putInt(Keys.TOKEN_LENGTH + 1, time)
                .array();
        return new Write.Put(key, new byte[1]);
    }

    @Test
    void retiredGroupLeavesTheIndex() {
        writeDenseAndSparseRows();
        fixture.store.removeFromGroupIndexes(group -> group == SPARSE_GROUP);
        fixture.runTasks();
        expectedRows.keySet().removeIf(key -> Keys.getGroup(key) == SPARSE_GROUP);

        assertThat(scanRows(SPARSE_GROUP, 100)).isEmpty();
    }

    @Test
    void rewriteOfACachedRowThatACompactionHasRemovedIsIndexed() throws IOException {
        writeDenseAndSparseRows();
        IntStream.range(0, TOKEN_COUNT).forEach(index -> write(createRow(index, 2, 9)));
        Write.Put row = createRow(7, 2, 9);
        fixture.flushWrites();
        fixture.readPage(Span.ofKey(row.key()));
        removeGroupByCompaction(2);
        scanRows(2, 100);
        assertThat(scanRows(2, 100)).isEmpty();

        write(row);

        assertThat(scanRows(2, 100)).hasSize(1);
    }

    private void removeGroupByCompaction(int group) throws IOException {
        fixture.flushWrites();
        RowFilter filter = (key, value) -> Keys.getGroup(key) == group ? null : value;
        fixture.store.getGarbageCompaction().setFilters(filter, () -> filter);
        for (int step = 0; step < 20; step++) {
            var _ = fixture.store.getGarbageCompaction().runStep(DiskPressure.HIGH);
        }
        expectedRows.keySet().removeIf(key -> Keys.getGroup(key) == group);
    }

    @Test
    void deletedTokensLeaveTheIndex() throws IOException {
        IntStream.range(0, 50).forEach(index -> write(createRow(index, SPARSE_GROUP, 0)));
        List.copyOf(expectedRows.keySet()).forEach(key -> write(new Write.Delete(key)));
        fixture.flushWrites();
        long readCount = countReads();

        assertThat(scanRows(SPARSE_GROUP, 100)).isEmpty();
        assertThat(countReads()).isEqualTo(readCount);
    }

    @Test
    void listedGroupWithMoreTokensThanBlocksIsReadSequentially() throws IOException {
        IntStream.range(0, 50).forEach(index -> write(createRow(index, SPARSE_GROUP, 0)));
        fixture.flushWrites();
        long readCount = countReads();

        assertThat(scanRows(SPARSE_GROUP, 1000)).hasSize(50);
        assertThat(countReads() - readCount).isLessThanOrEqualTo(2);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("rondo.storage.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void scansMatchTheModelThroughImportsRebuildsAndCrashes(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        for (int step = 0; step < 6000; step++) {
            int group = random.nextInt(4) > 0 ? DENSE_GROUP : SPARSE_GROUP + random.nextInt(3);
            int tokenIndex = random.nextInt(TOKEN_COUNT);
            Write.Put row = createRow(tokenIndex, group, random.nextInt(3));
            int choice = random.nextInt(1000);
            if (choice < 500) {
                write(row);
            } else if (choice < 750) {
                write(new Write.Delete(Objects.requireNonNullElse(expectedRows.ceilingKey(row.key()), row.key())));
            } else if (choice < 950 && !fixture.tasks.isEmpty()) {
                fixture.tasks.remove(random.nextInt(fixture.tasks.size())).run();
            } else if (choice >= 950 && choice < 970) {
                fixture.getLoop()
                        .read(
                                List.of(new Span(row.key(), END, false, 64, 10_000, group)),
                                PageSource.MAX_READ_BYTES,
                                _ -> {});
            } else if (choice >= 970 && choice < 985) {
                fixture.store.requestFlush();
                fixture.store.getWriter().runStep();
            } else if (choice >= 985 && choice < 992) {
                scanRows(SPARSE_GROUP + random.nextInt(3), 1 + random.nextInt(100));
            } else if (choice >= 992 && choice < 996) {
                importRow(createRow(tokenIndex, SPARSE_GROUP, 9));
            } else if (choice >= 996 && choice < 999) {
                crashAndReplay();
                scanRows(SPARSE_GROUP, 100);
            } else if (choice == 999) {
                write(new Write.DeleteInterval(row.key(), END));
            }
        }
        scanRows(DENSE_GROUP, 100);
    }

    private void writeDenseAndSparseRows() {
        IntStream.range(0, TOKEN_COUNT).forEach(index -> write(createRow(index, DENSE_GROUP, 0)));
        IntStream.of(5, 250, 599).forEach(index -> write(createRow(index, SPARSE_GROUP, 0)));
    }

    private void write(Write write) {
        journal.put(++position, write);
        write.applyTo(expectedRows);
        fixture.getLoop().write(position, List.of(write));
    }

    private void importRow(Write.Put row) {
        fixture.getLoop().flush(position, ++position, () -> {});
        fixture.flushWrites();
        RowFile file = fixture.getLoop().createFile();
        file.append(List.of(row), () -> file.finish(() -> file.ingest(++position, _ -> row.applyTo(expectedRows))));
        fixture.runWriterUntilIdle();
    }

    private void crashAndReplay() throws IOException {
        fixture.crash();
        fixture.isReplaying = true;
        journal.forEach((recordPosition, write) -> fixture.getLoop().write(recordPosition, List.of(write)));
        fixture.isReplaying = false;
    }

    /** Returns all rows of all pages, and checks those of {@code group}. */
    private List<Row> scanRows(int group, int rowLimit) {
        List<Row> rows = new ArrayList<>();
        Page page;
        do {
            byte[] start = rows.isEmpty()
                    ? Keys.getTokenStart(0)
                    : Keys.getSuccessor(rows.getLast().key());
            page = fixture.readPage(new Span(start, END, false, rowLimit, 20 * rowLimit, group));
            assertThat(page.rows()).hasSizeLessThanOrEqualTo(rowLimit);
            rows.addAll(page.rows());
        } while (page.isTruncated());
        assertThat(rows.stream()
                        .map(Row::key)
                        .filter(key -> Keys.getGroup(key) == group)
                        .toArray())
                .isEqualTo(expectedRows.keySet().stream()
                        .filter(key -> Keys.getGroup(key) == group)
                        .toArray());
        return rows;
    }

    private long countReads() {
        return Stream.of(ReadSource.values())
                .mapToLong(fixture.getLoop()::getReadCount)
                .sum();
    }

    private static Write.Put createRow(int tokenIndex, int group, int suffix) {
        byte[] key = Keys.getSuccessor(Keys.getGroupStart(tokenIndex * TOKEN_STRIDE, group));
        key[key.length - 1] = (byte) suffix;
        return new Write.Put(key, new byte[suffix * 20]);
    }
}
