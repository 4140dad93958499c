package io.rondo.membership.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.host.Journal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class ObservingJournalTest {
    private static final int PEER_ID = 7;
    private static final Progress PROGRESS = new Progress(2, -12, 100);

    /** A journal whose positions count records. */
    private static final class MemoryJournal implements Journal {
        final NavigableMap<Long, ByteBuf> records = new TreeMap<>();
        long endPosition = 1;

        @Override
        public void replay(RecordReader reader) {
            records.forEach((position, record) -> reader.readRecord(position, record.duplicate()));
        }

        @Override
        public long append(RecordWriter writer) {
            writer.writeTo(records.computeIfAbsent(endPosition, _ -> Unpooled.buffer()));
            return endPosition++;
        }

        @Override
        public void release(long position) {
            records.headMap(position).clear();
        }

        @Override
        public long getEndPosition() {
            return endPosition;
        }

        @Override
        public long append(Attachment attachment, LongFunction<RecordWriter> writerFactory) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Object readAttachment(long position, long attachmentId, Function<ByteReader, Object> decoder) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isShared() {
            return false;
        }

        @Override
        public long getAppendedBytes() {
            return getEndPosition();
        }

        @Override
        public long getUnsyncedBytes() {
            return getEndPosition() - getSyncedPosition();
        }

        @Override
        public long getNodeBytes() {
            return endPosition;
        }

        @Override
        public long getSyncedPosition() {
            return endPosition;
        }

        @Override
        public void requestSync() {}

        @Override
        public void addBoundary(long position) {}

        @Override
        public <T> void read(long[] positions, int byteLimit, RecordDecoder<T> decoder, Consumer<List<T>> callback) {
            throw new UnsupportedOperationException();
        }
    }

    private final MemoryJournal disk = new MemoryJournal();
    private final ObservingJournal journal = reopenJournal();

    @Test
    void everyPrefixWithARecordHasTheObservationsBeforeIt() {
        journal.admitMessage(PEER_ID, PROGRESS);
        long position = appendRecord();
        journal.admitMessage(PEER_ID, new Progress(2, -12, 200));
        appendRecord();

        disk.records.tailMap(position, false).clear();

        assertThat(reopenJournal().getProgress(PEER_ID)).isEqualTo(PROGRESS);
        List<Long> replayedPositions = new ArrayList<>();
        reopenJournal().replay((replayed, _) -> replayedPositions.add(replayed));
        assertThat(replayedPositions).containsExactly(position);
    }

    @Test
    void observationOfASilentPeerSurvivesReleasesAndRestarts() {
        journal.admitMessage(PEER_ID, PROGRESS);
        appendRecord();

        journal.release(disk.endPosition);
        reopenJournal().release(disk.endPosition);

        assertThat(reopenJournal().getProgress(PEER_ID)).isEqualTo(PROGRESS);
    }

    @Test
    void delayedMessageLowersNothing() {
        journal.admitMessage(PEER_ID, PROGRESS);
        journal.admitMessage(PEER_ID, new Progress(2, -12, 90));
        journal.admitMessage(PEER_ID, new Progress(1, 11, 500));

        assertThat(journal.getProgress(PEER_ID)).isEqualTo(PROGRESS);
    }

    @Test
    void messageOfAnEarlierRunIsRejectedAfterTheHandshake() {
        assertThat(journal.admitMessage(PEER_ID, PROGRESS)).isTrue();

        new Observations(List.of(journal), Map.of()).rejectEarlierRuns(PEER_ID, 3);

        assertThat(journal.admitMessage(PEER_ID, PROGRESS)).isFalse();
        assertThat(journal.admitMessage(PEER_ID, new Progress(3, 13, 100))).isTrue();
    }

    private long appendRecord() {
        return journal.append(buffer -> buffer.writeByte(1));
    }

    private ObservingJournal reopenJournal() {
        return new ObservingJournal(disk, () -> {});
    }
}
