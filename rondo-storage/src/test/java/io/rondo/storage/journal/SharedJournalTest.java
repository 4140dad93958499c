package io.rondo.storage.journal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.storage.CorruptStorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedJournalTest {
    private JournalFixture fixture;

    @BeforeEach
    void createJournal() throws IOException {
        fixture = new JournalFixture();
    }

    private void appendAndRelease(int loopIndex, int recordCount) {
        for (int i = 0; i < recordCount; i++) {
            fixture.appendAndSync(loopIndex, "r".repeat(200));
            fixture.releaseAll(loopIndex);
        }
    }

    private List<String> startRead(int byteLimit, long... positions) {
        List<String> result = new ArrayList<>();
        fixture.getLoop(0)
                .read(
                        positions,
                        byteLimit,
                        (position, records) -> new String(records.apply(position), UTF_8),
                        result::addAll);
        return result;
    }

    @Test
    void oneSyncCommitsTheRecordsOfAllLoops() {
        long[] positions = {fixture.append(0, "a"), fixture.append(1, "b")};
        assertThat(fixture.journal.writeFrame()).isTrue();
        assertThat(fixture.getLoop(0).getSyncedPosition()).isEqualTo(positions[0]);
        fixture.journal.syncFrame();
        assertThat(fixture.getLoop(0).getSyncedPosition()).isGreaterThan(positions[0]);
        assertThat(fixture.getLoop(1).getSyncedPosition()).isGreaterThan(positions[1]);
        assertThat(fixture.journal.writeFrame()).isFalse();
    }

    @Test
    void failedSyncStopsTheSyncedPositionPermanently() {
        long position = fixture.append(0, "a");
        fixture.journal.writeFrame();
        fixture.directory.remainingOperationCount = 0;
        fixture.journal.syncFrame();
        fixture.directory.remainingOperationCount = Integer.MAX_VALUE;
        fixture.appendAndSync(0, "b");
        assertThat(fixture.getLoop(0).getSyncedPosition()).isEqualTo(position);
        assertThat(fixture.failures).hasSize(1);
    }

    @Test
    void spaceOnAFullDiskEndsBeforeASegmentIsCreated() {
        fixture.hasDiskSpace = false;
        fixture.journal.maintainSegments();
        long diskBytes = fixture.journal.getDiskBytes();
        assertThat(fixture.getLoop(0).hasSpace()).isTrue();

        while (fixture.getLoop(0).hasSpace()) {
            fixture.appendAndSync(0, "r");
            fixture.journal.maintainSegments();
            assertThat(fixture.journal.getDiskBytes()).isEqualTo(diskBytes);
        }

        fixture.hasDiskSpace = true;
        assertThat(fixture.getLoop(0).hasSpace()).isTrue();
    }

    @Test
    void failureToCreateASegmentIsFatal() {
        fixture.directory.remainingOperationCount = 0;
        fixture.journal.maintainSegments();
        assertThat(fixture.failures).hasSize(1);
    }

    @Test
    void stalledDiskIsFatalOnceTheQueueIsFull() {
        fixture.append(0, "r".repeat(JournalFixture.OPTIONS.maxUnsyncedBytes()));
        assertThat(fixture.failures).isEmpty();
        fixture.append(0, "r");
        assertThat(fixture.failures).singleElement().asString().contains("stalled");
    }

    @Test
    void recordWriterThatThrowsLeavesNoPartialRecord() throws IOException {
        assertThatThrownBy(() -> fixture.getLoop(0).append(buffer -> {
                    buffer.writeLong(1);
                    throw new IllegalStateException("serialization failed");
                }))
                .hasMessage("serialization failed");
        fixture.appendAndSync(0, "a");
        fixture.reopen();
        assertThat(fixture.replay(0).values()).containsExactly("a");
    }

    @Test
    void idleLoopRetainsOnlyItsOwnSegment() throws IOException {
        fixture.appendAndSync(1, "checkpoint");
        appendAndRelease(0, 100);
        assertThat(fixture.directory.listSegmentFiles())
                .hasSizeLessThanOrEqualTo(2 + JournalFixture.OPTIONS.maxSpareSegments());
        fixture.reopen();
        assertThat(fixture.replay(1).values()).containsExactly("checkpoint");
    }

    @Test
    void unflushedRowsRetainRecordsUntilAFlushIsRequested() throws IOException {
        fixture.unflushedPositions[0] = fixture.appendAndSync(0, "unflushed");
        appendAndRelease(0, 4);
        assertThat(fixture.flushRequestCount).isZero();
        appendAndRelease(0, 16);
        assertThat(fixture.flushRequestCount).isPositive();
        fixture.reopen();
        assertThat(fixture.replay(0)).hasSize(21);
    }

    @Test
    void logIsCutAtTheBoundaryBeforeTheFirstUnflushedRecord() throws IOException {
        appendAndRelease(0, 10);
        fixture.getLoop(0).addBoundary(fixture.appendAndSync(0, "boundary"));
        appendAndRelease(0, 20);
        fixture.unflushedPositions[0] = fixture.appendAndSync(0, "unflushed");
        fixture.getLoop(0).addBoundary(fixture.appendAndSync(0, "later boundary"));
        appendAndRelease(0, 20);
        fixture.reopen();
        assertThat(fixture.replay(0).values()).startsWith("boundary");
    }

    @Test
    void releaseWaitsForTheSyncOfEarlierAppends() throws IOException {
        for (int i = 0; i < 10; i++) {
            fixture.appendAndSync(0, "r".repeat(200));
        }
        fixture.getLoop(0).release(fixture.append(0, "checkpoint"));
        fixture.journal.maintainSegments();
        fixture.directory.crash(_ -> false);
        fixture.reopen();
        assertThat(fixture.replay(0)).hasSize(10);
    }

    @Test
    void restartDoesNotChangeTheDurableOffsetOfAReleasedLog() throws IOException {
        appendAndRelease(0, 10);
        long durableOffset = fixture.journal.getDurableOffset();
        for (int i = 0; i < 3; i++) {
            fixture.reopen();
            fixture.releaseAll(0);
            assertThat(fixture.journal.getRecoveredOffset()).isPositive().isEqualTo(durableOffset);
        }
        assertThat(fixture.replay(0)).isEmpty();
    }

    @Test
    void readEndsWithTheRecordThatReachesTheByteLimit() {
        long first = fixture.appendAndSync(0, "first");
        long large = fixture.appendAndSync(0, "l".repeat(5000));
        long last = fixture.appendAndSync(0, "last");
        List<String> records = startRead(5, last, large, first);
        fixture.runTasks();
        assertThat(records).containsExactly("last", "l".repeat(5000));
    }

    @Test
    void laterReleaseDoesNotAffectARead() {
        List<String> records = startRead(1, fixture.appendAndSync(0, "first"));
        appendAndRelease(0, 20);
        fixture.runTasks();
        assertThat(records).containsExactly("first");
    }

    @Test
    void readOfAnUnsyncedPositionIsRefused() {
        long position = fixture.append(0, "unsynced");
        assertThatThrownBy(() -> startRead(1, position)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void readOfADamagedRecordIsFatal() {
        long position = fixture.appendAndSync(0, "record");
        int payloadOffset = Frames.HEADER_BYTES + Frames.CHUNK_HEADER_BYTES + Frames.RECORD_HEADER_BYTES;
        fixture.directory.files.get(fixture.directory.listSegmentFiles().getFirst()).cachedBytes[payloadOffset]++;
        List<String> records = startRead(1, position);
        fixture.runTasks();
        assertThat(records).isEmpty();
        assertThat(fixture.failures).singleElement().isInstanceOf(CorruptStorageException.class);
    }
}
