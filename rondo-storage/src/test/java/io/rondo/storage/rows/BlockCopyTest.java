package io.rondo.storage.rows;

import static io.rondo.storage.rows.RowStoreFixture.createKey;
import static io.rondo.storage.rows.RowStoreFixture.describePage;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.RowBlocks;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies an interval from one store to another, as blocks wherever the source offers them. */
class BlockCopyTest {
    private static final int TOKEN_COUNT = 400;
    private static final int TARGET_BYTES = 30_000;
    private static final byte[] START = createKey(20, 3);
    private static final byte[] END = Keys.getTokenEnd(380);

    @TempDir
    private Path sourceDirectory;

    @TempDir
    private Path receiverDirectory;

    private final NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(Keys.ORDER);
    private SplittableRandom random = new SplittableRandom(0);
    private RowStoreFixture source;
    private RowStoreFixture receiver;
    private long journalPosition;
    private long blockBytes;
    private int rowPageCount;

    @BeforeEach
    void openStores() throws IOException {
        source = new RowStoreFixture(sourceDirectory);
        receiver = new RowStoreFixture(receiverDirectory);
    }

    @AfterEach
    void closeStores() throws IOException {
        source.close();
        receiver.close();
    }

    /** The oldest file is compressed, like those of the last level. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void newestVersionOfEachRowIsCopied(int seed) {
        random = new SplittableRandom(seed);
        ingestRows(6000);
        for (int flushIndex = 0; flushIndex < 5; flushIndex++) {
            writeRandomly(1000);
            source.flushWrites();
        }
        writeRandomly(300);

        copyAndCompareRows();
        assertThat(blockBytes).isPositive();
    }

    @Test
    void deletedIntervalsAreCopiedAsRowsAndTheRestAsBlocks() {
        ingestRows(6000);
        write(new Write.DeleteInterval(Keys.getTokenStart(50), Keys.getTokenEnd(100)));
        source.flushWrites();
        write(new Write.DeleteInterval(Keys.getTokenStart(200), Keys.getTokenEnd(200)));

        copyAndCompareRows();
        assertThat(rowPageCount).isBetween(2, 10);
    }

    @Test
    void largeRowIsSentOnceAlthoughItsBlockFollowsManyChunks() {
        ingestRows(6000);
        copyAndCompareRows();
        long smallRowBytes = blockBytes;
        write(new Write.Put(createKey(379, 0), new byte[1_000_000]));
        source.flushWrites();

        copyAndCompareRows();
        assertThat(blockBytes - 2 * smallRowBytes).isBetween(900_000L, 1_100_000L);
    }

    /** X202 */
    @Test
    void versionsOfALargeRowAreNotSentAsBlocks() {
        ingestRows(6000);
        for (int version = 0; version < 5; version++) {
            byte[] value = new byte[2_000_000];
            random.nextBytes(value);
            write(new Write.Put(createKey(200, 0), value));
            source.flushWrites();
        }

        copyAndCompareRows();
        assertThat(blockBytes).isBetween(100_000L, 2_000_000L);
    }

    @Test
    void compressedLargeRowIsNotSentAsABlock() {
        new Write.Put(createKey(200, 0), new byte[4_000_000]).applyTo(expectedRows);
        ingestRows(0);

        assertThat(readBlocks(START, TARGET_BYTES)).isEmpty();
    }

    @Test
    void flushDuringTheReadGivesNoBlocks() {
        ingestRows(100);
        writeRandomly(100);
        source.runTasks();
        List<Optional<RowBlocks>> results = new ArrayList<>();
        source.getLoop().readBlocks(START, END, TARGET_BYTES, blocks -> results.add(Optional.ofNullable(blocks)));
        source.tasks.removeFirst().run();
        Runnable delivery = source.tasks.removeFirst();
        source.flushWrites();
        delivery.run();

        assertThat(results).containsExactly(Optional.empty());
    }

    @Test
    void damagedBlockIsNotSentBeforeOrAfterItsRemoval() throws IOException {
        writeRandomly(3000);
        source.flushWrites();
        try (Stream<Path> files = Files.list(sourceDirectory);
                RandomAccessFile file = new RandomAccessFile(
                        files.filter(path -> path.toString().endsWith(".sst"))
                                .findAny()
                                .orElseThrow()
                                .toFile(),
                        "rw")) {
            file.seek(file.length() / 2);
            file.writeLong(0x0123456789ABCDEFL);
        }

        assertThat(readBlocks(START, Integer.MAX_VALUE)).isEmpty();
        assertThat(source.tryReadPage(Span.ofInterval(START, END))).isEmpty();
        assertThat(readBlocks(START, Integer.MAX_VALUE)).isEmpty();
    }

    private void copyAndCompareRows() {
        RowFile file = receiver.getLoop().createFile();
        file.append(List.of(new Write.Put(createKey(0, 0), new byte[1])), () -> {});
        for (byte[] key = START; !Arrays.equals(key, END); receiver.runTasks()) {
            RowBlocks blocks = readBlocks(key, TARGET_BYTES).orElse(null);
            if (blocks == null) {
                Page page = source.readPage(new Span(key, END, false, Span.UNLIMITED, TARGET_BYTES));
                file.append(
                        page.rows().stream()
                                .map(row -> new Write.Put(row.key(), row.value()))
                                .toList(),
                        () -> {});
                key = page.getEndKey(END);
                rowPageCount++;
            } else {
                file.appendBlocks(blocks, () -> {});
                key = blocks.endKey();
                blockBytes += blocks.countBytes();
            }
        }
        file.finish(() -> file.ingest(++journalPosition, _ -> {}));
        receiver.flushWrites();

        assertThat(describePage(receiver.readPage(Span.ofInterval(createKey(0, 1), Keys.getTokenEnd(TOKEN_COUNT)))))
                .isEqualTo(describePage(Span.ofInterval(START, END).readFrom(expectedRows)));
    }

    private Optional<RowBlocks> readBlocks(byte[] start, int targetBytes) {
        List<Optional<RowBlocks>> results = new ArrayList<>();
        source.getLoop().readBlocks(start, END, targetBytes, blocks -> results.add(Optional.ofNullable(blocks)));
        source.runTasks();
        return results.getFirst();
    }

    private void ingestRows(int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            createRandomPut().applyTo(expectedRows);
        }
        RowFile file = source.getLoop().createFile();
        file.append(
                expectedRows.entrySet().stream()
                        .map(row -> new Write.Put(row.getKey(), row.getValue()))
                        .toList(),
                () -> file.finish(() -> file.ingest(++journalPosition, _ -> {})));
        source.flushWrites();
    }

    private void writeRandomly(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            Write.Put put = createRandomPut();
            write(random.nextInt(3) == 0 ? new Write.Delete(put.key()) : put);
        }
    }

    private void write(Write write) {
        write.applyTo(expectedRows);
        source.getLoop().write(++journalPosition, List.of(write));
    }

    /** Half of the values are compressible, and a few keys and values are long. */
    private Write.Put createRandomPut() {
        byte[] key = createKey(random.nextInt(TOKEN_COUNT), random.nextInt(20));
        byte[] value = new byte[random.nextInt(random.nextInt(300) == 0 ? 20_000 : 300)];
        if (random.nextBoolean()) {
            random.nextBytes(value);
        }
        return new Write.Put(random.nextInt(100) == 0 ? Arrays.copyOf(key, 700) : key, value);
    }
}
