package io.rondo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.storage.CorruptStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class JournalRecoveryTest {
    private static final String TORN_RECORD = "t".repeat(100);
    private static final int TORN_FRAME_BYTES =
            Frames.HEADER_BYTES + Frames.CHUNK_HEADER_BYTES + Frames.RECORD_HEADER_BYTES + TORN_RECORD.length();

    @Test
    void crashAtEachByteOfAnAppendKeepsSyncedRecords() throws IOException {
        for (int i = 0; i < TORN_FRAME_BYTES; i++) {
            int byteIndex = i;
            assertThat(replayAfterTornAppend(index -> index < byteIndex)).containsExactly("synced", "next");
            assertThat(replayAfterTornAppend(index -> index >= byteIndex))
                    .isIn(List.of("synced", "next"), List.of("synced", TORN_RECORD, "next"));
            assertThat(replayAfterTornAppend(index -> index != byteIndex))
                    .isIn(List.of("synced", "next"), List.of("synced", TORN_RECORD, "next"));
        }
        assertThat(replayAfterTornAppend(_ -> true)).containsExactly("synced", TORN_RECORD, "next");
    }

    @Test
    void newSaltBeforeAnOldFrameIsATornWrite() throws IOException {
        JournalFixture fixture = new JournalFixture();
        long endPosition = 0;
        // Frames of equal length start at the offsets of the old ones in a recycled segment.
        for (int i = 0; i < 20; i++) {
            fixture.releaseAll(0);
            fixture.appendAndSync(0, "o".repeat(100));
            endPosition = fixture.getLoop(0).getEndPosition();
        }
        fixture.append(0, "t".repeat(100));
        assertThat(fixture.journal.writeFrame()).isTrue();
        fixture.directory.crash(index -> index < Long.BYTES);
        fixture.reopen();

        assertThat(fixture.appendAndSync(0, "next")).isEqualTo(endPosition);
        assertThat(fixture.replay(0).values()).containsOnly("o".repeat(100), "next");
    }

    @Test
    void newSaltBeforeAFrameOfFormat1IsATornWrite() throws IOException {
        JournalFixture fixture = new JournalFixture();
        fixture.append(0, "old");
        assertThat(fixture.journal.writeFrame()).isTrue();
        // What a torn write leaves in a reused file: the new salt, and then a frame with an unsalted checksum.
        ByteBuffer frame = ByteBuffer.wrap(fixture.directory.files.get(Segment.FILE_PREFIX + 0).cachedBytes);
        frame.putInt(Frames.CHECKSUM_OFFSET, frame.getInt(Frames.CHECKSUM_OFFSET) ^ frame.getInt(0));
        fixture.directory.crash(_ -> true);
        fixture.reopen();

        assertThat(fixture.replay(0)).isEmpty();
    }

    /** Tears a frame in a recycled segment, restarts, appends, and replays after a second crash. */
    private static List<String> replayAfterTornAppend(IntPredicate isPersisted) throws IOException {
        JournalFixture fixture = new JournalFixture();
        for (int i = 0; i < 20; i++) {
            fixture.appendAndSync(0, "o".repeat(100));
            fixture.releaseAll(0);
        }
        long position = fixture.appendAndSync(0, "synced");
        fixture.append(0, TORN_RECORD);
        assertThat(fixture.journal.writeFrame()).isTrue();
        fixture.directory.crash(isPersisted);
        fixture.reopen();
        fixture.appendAndSync(0, "next");
        fixture.directory.crash(_ -> false);
        fixture.reopen();
        return List.copyOf(fixture.replay(0).tailMap(position).values());
    }

    @Test
    void damageToAnyByteOfASealedLogIsReportedOrHarmless() throws IOException {
        JournalFixture original = createSealedJournal();
        int reportedCount = 0;
        for (String name : original.directory.listFiles()) {
            for (int offset = 0; offset < original.directory.files.get(name).cachedBytes.length; offset++) {
                JournalFixture fixture = createSealedJournal();
                fixture.directory.files.get(name).cachedBytes[offset] ^= 0x10;
                try {
                    fixture.reopen();
                } catch (CorruptStorageException e) {
                    reportedCount++;
                    continue;
                }
                assertThat(fixture.replay(0)).as("%s at %d", name, offset).isEqualTo(original.replay(0));
                assertThat(fixture.replay(1)).as("%s at %d", name, offset).isEqualTo(original.replay(1));
            }
        }
        assertThat(reportedCount).isGreaterThan((int) original.journal.getDurableOffset());
    }

    /** Loop 1 has a single record, in the last frame of the first segment. */
    private static JournalFixture createSealedJournal() throws IOException {
        JournalFixture fixture = new JournalFixture();
        for (int i = 0; i < 8; i++) {
            fixture.appendAndSync(i == 2 ? 1 : 0, "r".repeat(100 + i));
        }
        assertThat(fixture.journal.writeFrameOrSeal()).isTrue();
        fixture.journal.syncFrame();
        assertThat(fixture.journal.isSealed()).isTrue();
        return fixture;
    }

    @Test
    void anyMissingFileIsReported() throws IOException {
        for (String name : createSealedJournal().directory.listFiles()) {
            JournalFixture fixture = createSealedJournal();
            fixture.directory.files.remove(name);
            assertThatThrownBy(fixture::reopen).as(name).isInstanceOf(CorruptStorageException.class);
        }
    }

    @Test
    void truncatedSegmentIsReported() throws IOException {
        JournalFixture fixture = createSealedJournal();
        fixture.directory.replaceFile(fixture.directory.listSegmentFiles().getFirst(), new byte[0]);
        assertThatThrownBy(fixture::reopen).isInstanceOf(CorruptStorageException.class);
    }

    @Test
    void rowStoreLearnsTheCountWithWhichRecordsWereDeleted() throws IOException {
        JournalFixture fixture = createSealedJournal();
        fixture.flushedWriteCount = 8;
        fixture.releaseAll(0);
        fixture.reopen();
        assertThat(fixture.requiredWriteCount).isEqualTo(8);
    }

    @Test
    void unknownVersionIsRefusedWithoutModifyingFiles() throws IOException {
        JournalFixture fixture = createSealedJournal();
        byte[] manifest = fixture.directory.readFile(Manifest.FILE_NAME);
        int length = manifest.length - Integer.BYTES;
        ByteBuffer.wrap(manifest).putInt(4, 4).putInt(length, Frames.computeChecksum(manifest, 0, length));
        fixture.directory.replaceFile(Manifest.FILE_NAME, manifest);
        fixture.directory.remainingOperationCount = 0;
        assertThatThrownBy(fixture::reopen)
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("version 4");
    }

    @Test
    void differentLoopCountIsRefused() throws IOException {
        JournalFixture fixture = createSealedJournal();
        JournalOptions options = new JournalOptions(3, JournalFixture.SEGMENT_BYTES, 1, 0);
        assertThatThrownBy(
                        () -> SharedJournal.open(fixture.directory, options, fixture, fixture, new SplittableRandom(2)))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("2 event loops");
    }

    @Test
    void replayedRecordIsDurableEvenIfItsSyncHadFailed() throws IOException {
        JournalFixture fixture = new JournalFixture();
        fixture.append(0, "cached only");
        fixture.journal.writeFrame();
        fixture.directory.remainingOperationCount = 0;
        fixture.journal.syncFrame();
        fixture.directory.remainingOperationCount = Integer.MAX_VALUE;
        fixture.reopen();
        List<String> records = new ArrayList<>(fixture.replay(0).values());
        fixture.directory.crash(_ -> false);
        fixture.reopen();
        assertThat(fixture.replay(0).values()).containsExactly("cached only").containsExactlyElementsOf(records);
    }
}
