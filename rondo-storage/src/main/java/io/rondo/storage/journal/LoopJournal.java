package io.rondo.storage.journal;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.host.Journal;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * One event loop's view of the {@link SharedJournal}. Records collect in a buffer that only the loop touches;
 * {@link #requestSync} moves them to a queue, from which the committing thread takes them.
 */
public final class LoopJournal implements Journal {
    private static final int INITIAL_BUFFER_BYTES = 16 << 10;
    private static final int MAX_IDLE_BUFFER_BYTES = 4 << 20;
    private static final int RANDOM_READ_BYTES = 1 << 10;

    private final SharedJournal journal;
    private final SegmentList segments;
    private final JournalHost host;
    private final int loopIndex;
    private final long replayPosition;

    // Confined to the event loop.
    private ByteBuf appendBuffer = Unpooled.buffer(INITIAL_BUFFER_BYTES);
    private final List<Attachment> appendedAttachments = new ArrayList<>();
    private long endPosition;
    private long attachedBytes;
    private long requestedBytes;
    private boolean isReplaying;

    // Guarded by this.
    private ByteBuf queue = Unpooled.buffer(INITIAL_BUFFER_BYTES);
    private final LongArrayList activeReadPositions = new LongArrayList();
    private final NavigableSet<Long> boundaries = new TreeSet<>();
    private final List<Attachment> queuedAttachments = new ArrayList<>();
    private long queuePosition;
    private long queuedAttachedBytes;
    private long releasedPosition;
    private long pendingReleasePosition;
    /** The position up to which the log must be synced before {@code pendingReleasePosition} takes effect. */
    private long pendingReleaseCondition;

    /** Confined to the committing thread. */
    private long writtenAttachedBytes;

    private volatile long syncedPosition;
    private volatile long syncedAttachedBytes;

    LoopJournal(
            SharedJournal journal,
            SegmentList segments,
            JournalHost host,
            int loopIndex,
            long startPosition,
            long endPosition) {
        this.journal = journal;
        this.segments = segments;
        this.host = host;
        this.loopIndex = loopIndex;
        this.endPosition = endPosition;
        replayPosition = startPosition;
        releasedPosition = startPosition;
        queuePosition = endPosition;
        syncedPosition = endPosition;
    }

    @Override
    public void replay(RecordReader reader) {
        RecordCursor cursor =
                new RecordCursor(segments.getUsedSegments(), loopIndex, SegmentReader.SEQUENTIAL_BUFFER_BYTES);
        long replayEndPosition = syncedPosition;
        pinRecords(replayPosition);
        isReplaying = true;
        try {
            for (long position = replayPosition; position < replayEndPosition; ) {
                ByteBuffer payload = cursor.readRecord(position);
                reader.readRecord(
                        position, Unpooled.wrappedBuffer(payload.array(), payload.arrayOffset(), payload.limit()));
                position += Frames.RECORD_HEADER_BYTES + payload.limit();
            }
        } catch (IOException e) {
            journal.fail(e);
            throw new UncheckedIOException(e);
        } finally {
            isReplaying = false;
            unpinRecords(replayPosition);
        }
    }

    /** Whether the event loop, which is the caller, is inside {@link #replay}. */
    public boolean isReplaying() {
        return isReplaying;
    }

    @Override
    public long append(RecordWriter writer) {
        long position = endPosition;
        endPosition += Frames.writeRecord(appendBuffer, writer);
        return position;
    }

    @Override
    public long getEndPosition() {
        return endPosition;
    }

    @Override
    public long append(Attachment attachment, LongFunction<RecordWriter> writerFactory) {
        long position = append(writerFactory.apply(journal.getAttachments().getId(attachment)));
        appendedAttachments.add(attachment);
        attachedBytes += attachment.byteCount();
        return position;
    }

    @Override
    public Object readAttachment(long position, long attachmentId, Function<ByteReader, Object> decoder) {
        try {
            for (Segment segment : segments.getUsedSegments()) {
                if (segment.findExtent(loopIndex, position) != null) {
                    return journal.getAttachments().readValue(segment, attachmentId, decoder);
                }
            }
        } catch (IOException e) {
            journal.fail(e);
            throw new UncheckedIOException(e);
        }
        throw new IllegalArgumentException("position " + position + " of loop " + loopIndex + " is not retained");
    }

    @Override
    public boolean hasSpace() {
        return journal.hasSpace();
    }

    @Override
    public boolean isShared() {
        return journal.getOptions().loopCount() > 1;
    }

    @Override
    public long getAppendedBytes() {
        return endPosition + attachedBytes;
    }

    @Override
    public long getUnsyncedBytes() {
        return getAppendedBytes() - syncedPosition - syncedAttachedBytes;
    }

    @Override
    public long getNodeBytes() {
        return journal.getDurableBytes();
    }

    @Override
    public void requestSync() {
        if (!appendBuffer.isReadable()) {
            return;
        }
        long waitingBytes = requestedBytes - syncedPosition - syncedAttachedBytes;
        requestedBytes = getAppendedBytes();
        if (waitingBytes > journal.getOptions().maxUnsyncedBytes()) {
            journal.fail(new IOException("the disk has stalled with " + waitingBytes + " bytes of loop " + loopIndex
                    + " waiting for a sync"));
        }
        if (!journal.hasFailed()) {
            synchronized (this) {
                if (queue.isReadable()) {
                    queue.writeBytes(appendBuffer);
                } else {
                    ByteBuf emptyBuffer = queue;
                    queue = appendBuffer;
                    appendBuffer = emptyBuffer;
                }
                if (!appendedAttachments.isEmpty()) {
                    queuedAttachments.addAll(appendedAttachments);
                    queuedAttachedBytes = attachedBytes;
                }
            }
            host.requestCommit();
        }
        clearBuffer(appendBuffer);
        appendedAttachments.clear();
    }

    @Override
    public long getSyncedPosition() {
        return syncedPosition;
    }

    @Override
    public synchronized void addBoundary(long position) {
        boundaries.add(position);
    }

    @Override
    public <T> void read(long[] positions, int byteLimit, RecordDecoder<T> decoder, Consumer<List<T>> callback) {
        long[] readPositions = positions.clone();
        long lowestPosition = findLowestReadablePosition(readPositions);
        pinRecords(lowestPosition);
        host.executeRead(() -> {
            try {
                List<T> records = readRecords(readPositions, byteLimit, decoder);
                host.executeOnLoop(loopIndex, () -> callback.accept(records));
            } catch (UncheckedIOException e) {
                journal.fail(requireNonNull(e.getCause()));
            } finally {
                unpinRecords(lowestPosition);
            }
        });
    }

    private synchronized long findLowestReadablePosition(long[] positions) {
        long lowestPosition = Long.MAX_VALUE;
        for (long position : positions) {
            if (position < releasedPosition || position >= syncedPosition) {
                throw new IllegalArgumentException("position %d is outside the synced and unreleased interval [%d, %d)"
                        .formatted(position, releasedPosition, syncedPosition));
            }
            lowestPosition = Math.min(lowestPosition, position);
        }
        return lowestPosition;
    }

    private <T> List<T> readRecords(long[] positions, int byteLimit, RecordDecoder<T> decoder) {
        RecordCursor cursor = new RecordCursor(segments.getUsedSegments(), loopIndex, RANDOM_READ_BYTES);
        List<T> records = new ArrayList<>();
        for (long position : positions) {
            records.add(decoder.decode(position, cursor::copyRecord));
            if (cursor.getCopiedBytes() >= byteLimit) {
                break;
            }
        }
        return records;
    }

    private synchronized void pinRecords(long position) {
        activeReadPositions.add(position);
    }

    private void unpinRecords(long position) {
        synchronized (this) {
            activeReadPositions.rem(position);
            if (position >= releasedPosition) {
                return;
            }
        }
        host.requestMaintenance();
    }

    /** Takes effect once every earlier append is synced, because one of them may be the checkpoint that allows it. */
    @Override
    public void release(long position) {
        if (position > endPosition) {
            throw new IllegalArgumentException("position " + position + " is above the end position " + endPosition);
        }
        requestSync();
        synchronized (this) {
            pendingReleasePosition = Math.max(pendingReleasePosition, position);
            pendingReleaseCondition = endPosition;
        }
        applyPendingRelease();
    }

    private void applyPendingRelease() {
        synchronized (this) {
            if (pendingReleasePosition <= releasedPosition || syncedPosition < pendingReleaseCondition) {
                return;
            }
            releasedPosition = pendingReleasePosition;
        }
        host.requestMaintenance();
    }

    /** The lowest position that the engine or a read in progress may need. */
    synchronized long getNeededPosition() {
        return Math.min(releasedPosition, activeReadPositions.longStream().min().orElse(Long.MAX_VALUE));
    }

    /** Where the log must start in order to keep {@code position}. Forgets the earlier boundaries. */
    synchronized long roundDownToBoundary(long position) {
        long startPosition = Objects.requireNonNullElse(boundaries.floor(position), position);
        boundaries.headSet(startPosition).clear();
        return startPosition;
    }

    /** Moves the queued records, if any, to a chunk of {@code frame} and their attachments to {@code attachments}. Returns the position after them. */
    synchronized long moveQueueTo(ByteBuf frame, List<Attachment> attachments) {
        int recordsLength = queue.readableBytes();
        if (recordsLength > 0) {
            frame.writeInt(loopIndex).writeInt(recordsLength).writeLong(queuePosition);
            frame.writeBytes(queue);
            clearBuffer(queue);
            queuePosition += recordsLength;
        }
        if (!queuedAttachments.isEmpty()) {
            attachments.addAll(queuedAttachments);
            queuedAttachments.clear();
            writtenAttachedBytes = queuedAttachedBytes;
        }
        return queuePosition;
    }

    void advanceSyncedPosition(long position) {
        if (position > syncedPosition) {
            syncedAttachedBytes = writtenAttachedBytes;
            syncedPosition = position;
            host.onSynced(loopIndex);
            applyPendingRelease();
        }
    }

    /** Empties {@code buffer} and gives up the memory of a burst. */
    static void clearBuffer(ByteBuf buffer) {
        buffer.clear();
        if (buffer.capacity() > MAX_IDLE_BUFFER_BYTES) {
            buffer.capacity(MAX_IDLE_BUFFER_BYTES);
        }
    }
}
