package io.rondo.storage.rows;

import static io.rondo.storage.rows.RowStoreFixture.createKey;
import static io.rondo.storage.rows.RowStoreFixture.describePage;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.host.RowSnapshot;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSnapshotTest {
    private static final long TOKEN = 7;
    private static final int KEY_COUNT = 300;
    private static final Span INTERVAL = Span.ofInterval(createKey(TOKEN, 10), createKey(TOKEN, KEY_COUNT - 10));
    private final Random random = new Random(1);
    private final NavigableMap<byte[], byte[]> currentRows = new TreeMap<>(Keys.ORDER);
    private RowStoreFixture fixture;
    private long journalPosition;

    @BeforeEach
    void openStore(@TempDir Path directory) throws IOException {
        fixture = new RowStoreFixture(directory);
    }

    @AfterEach
    void closeStore() throws IOException {
        fixture.close();
    }

    @Test
    void snapshotIsUnchangedByLaterWritesAndFlushes() {
        for (int round = 0; round < 12; round++) {
            writeRandomly();
            RowSnapshot snapshot = tryOpenSnapshot();
            NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(currentRows);
            for (int readIndex = 0; readIndex < 20; readIndex++) {
                if (readIndex % 8 == 0) {
                    writeRandomly();
                }
                int start = random.nextInt(10, KEY_COUNT - 11);
                byte[] end = readIndex % 4 == 0 ? null : createKey(TOKEN, random.nextInt(start + 1, KEY_COUNT - 9));
                Span span = new Span(
                        createKey(TOKEN, start),
                        end,
                        end != null && random.nextBoolean(),
                        Span.UNLIMITED,
                        random.nextInt(1, 400_000));
                assertThat(describePage(readPage(snapshot, span))).isEqualTo(describePage(span.readFrom(expectedRows)));
            }
            snapshot.close();
        }
    }

    @Test
    void flushDuringTheOpeningYieldsNoSnapshot() {
        write(new Write.Put(createKey(TOKEN, 20), new byte[1]));
        List<RowSnapshot> results = new ArrayList<>();
        fixture.runTasks();
        fixture.getLoop().openSnapshot(INTERVAL, results::add);
        fixture.tasks.removeFirst().run();
        Runnable completion = fixture.tasks.removeFirst();
        fixture.flushWrites();
        completion.run();
        assertThat(results).singleElement().isNull();
    }

    @Test
    void numberOfSnapshotsIsBoundedAndTheStoreClosesWithOpenOnes() {
        List<RowSnapshot> snapshots = Stream.generate(this::tryOpenSnapshot)
                .limit(100)
                .takeWhile(Objects::nonNull)
                .toList();
        assertThat(snapshots).hasSize(8);
        snapshots.getFirst().close();
        assertThat(readPage(snapshots.getFirst(), INTERVAL)).isNull();
        assertThat(tryOpenSnapshot()).isNotNull();
    }

    /** W234: another read finds the damage, and its removal empties the block in the file that the snapshot holds. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotIsLostWithABlockOfItsInterval(boolean isRepaired) throws IOException {
        for (int index = 0; index < KEY_COUNT; index++) {
            writeRow(index);
        }
        fixture.flushWrites();
        RowSnapshot snapshot = tryOpenSnapshot();
        Span intactInterval = Span.ofInterval(createKey(TOKEN, 0), createKey(TOKEN, 10));
        RowSnapshot intactSnapshot = tryOpenSnapshot(intactInterval);
        Path file = fixture.findLargestFile();
        RowStoreFixture.flipBit(file, Files.size(file) / 2);
        assertThat(fixture.tryReadPage(INTERVAL)).isEmpty();
        if (isRepaired) {
            fixture.getLoop().getDamage().toDeletions().forEach(this::write);
        }

        assertThat(readPage(snapshot, INTERVAL) == null).as("snapshot is lost").isTrue();
        assertThat(readPage(intactSnapshot, intactInterval).rows()).hasSize(10);
    }

    private void writeRow(int index) {
        byte[] value = new byte[3000];
        random.nextBytes(value);
        write(new Write.Put(createKey(TOKEN, index), value));
    }

    private void writeRandomly() {
        for (int count = 0; count < 200; count++) {
            int index = random.nextInt(KEY_COUNT);
            byte[] key = createKey(TOKEN, index);
            byte[] value = new byte[3000];
            random.nextBytes(value);
            write(
                    switch (random.nextInt(30)) {
                        case 0 -> new Write.DeleteInterval(key, createKey(TOKEN, index + random.nextInt(1, 30)));
                        case 1, 2, 3 -> new Write.Delete(key);
                        default -> new Write.Put(key, value);
                    });
        }
        if (random.nextBoolean()) {
            fixture.flushWrites();
        }
    }

    private void write(Write write) {
        fixture.getLoop().write(++journalPosition, List.of(write));
        write.applyTo(currentRows);
    }

    private RowSnapshot tryOpenSnapshot() {
        return tryOpenSnapshot(INTERVAL);
    }

    private RowSnapshot tryOpenSnapshot(Span interval) {
        List<RowSnapshot> results = new ArrayList<>();
        fixture.getLoop().openSnapshot(interval, results::add);
        fixture.runTasks();
        return results.getFirst();
    }

    private Page readPage(RowSnapshot snapshot, Span span) {
        List<Page> results = new ArrayList<>();
        snapshot.readPage(span, PageSource.MAX_PAGE_BYTES, results::add);
        fixture.runTasks();
        return results.getFirst();
    }
}
