package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the store with a sorted map, while tasks run in random order and the store crashes and replays. */
class RowStoreModelTest {
    private static final Span ALL_ROWS =
            Span.ofInterval(Keys.getTokenStart(Long.MIN_VALUE), Keys.getTokenEnd(Long.MAX_VALUE));

    private record JournalRecord(long position, List<Write> writes) {}

    private final NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(Keys.ORDER);
    private final List<JournalRecord> journal = new ArrayList<>();
    private RowStoreFixture fixture;
    private long position = 1;
    private int pendingReadCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("rondo.storage.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readsMatchTheModel(long seed, @TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        OperationGenerator generator = new OperationGenerator(random);
        try (RowStoreFixture openFixture = new RowStoreFixture(directory)) {
            fixture = openFixture;
            for (int step = 0; step < 8000; step++) {
                int choice = random.nextInt(2000);
                if (choice < 500) {
                    position += random.nextInt(3);
                    write(new JournalRecord(position, generator.createWrites()));
                } else if (choice < 1000) {
                    read(generator.createSpans());
                } else if (choice < 1800 && !fixture.tasks.isEmpty()) {
                    fixture.tasks.remove(random.nextInt(fixture.tasks.size())).run();
                } else if (choice >= 1800 && choice < 1900) {
                    fixture.syncedPosition = Math.max(fixture.syncedPosition, position - random.nextInt(4));
                } else if (choice >= 1900 && choice < 1996) {
                    fixture.store.writeBatch();
                } else if (choice >= 1996 && choice < 1999) {
                    fixture.store.flush();
                } else if (choice == 1999) {
                    crashAndReplay();
                }
            }
            fixture.drainWrites();
            assertThat(pendingReadCount).isZero();
            assertThat(fixture.getLoop().getBacklogBytes()).isZero();
            assertAllRowsMatch();
        }
    }

    private void write(JournalRecord record) {
        journal.add(record);
        record.writes().forEach(write -> write.applyTo(expectedRows));
        fixture.getLoop().write(record.position(), record.writes());
    }

    /** This store reads at the instant of the callback, which is stricter than the interface requires. */
    private void read(List<Span> spans) {
        pendingReadCount++;
        fixture.getLoop().read(spans, pages -> {
            pendingReadCount--;
            assertThat(pages.stream().map(RowStoreFixture::describePage).toList())
                    .isEqualTo(spans.stream()
                            .map(span -> RowStoreFixture.describePage(span.readFrom(expectedRows)))
                            .toList());
        });
    }

    /** Loses the unsynced records, and replays only those that the journal would have had to retain. */
    private void crashAndReplay() throws IOException {
        long unflushedPosition = fixture.store.getUnflushedPosition(0);
        long flushedWriteCount = fixture.store.getFlushedWriteCount();
        fixture.crash();
        assertThat(fixture.store.getFlushedWriteCount()).isGreaterThanOrEqualTo(flushedWriteCount);
        pendingReadCount = 0;
        journal.removeIf(record -> record.position() >= fixture.syncedPosition);
        expectedRows.clear();
        fixture.isReplaying = true;
        for (JournalRecord record : journal) {
            record.writes().forEach(write -> write.applyTo(expectedRows));
            if (record.position() >= unflushedPosition) {
                fixture.getLoop().write(record.position(), record.writes());
            }
        }
        fixture.isReplaying = false;
        assertAllRowsMatch();
    }

    private void assertAllRowsMatch() {
        assertThat(RowStoreFixture.describePage(fixture.readPage(ALL_ROWS)))
                .isEqualTo(RowStoreFixture.describePage(ALL_ROWS.readFrom(expectedRows)));
    }
}
