package io.rondo.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.host.Journal.Attachment;
import io.rondo.storage.CorruptStorageException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The log of a node: the records of all event loops, interleaved so that one sync serves them all.
 *
 * <p>{@link #writeFrame} and {@link #syncFrame} alternate, on one thread at a time. One thread at a time, the same or
 * another, calls {@link #maintainSegments}. After an I/O error they all do nothing.
 */
public final class SharedJournal implements Closeable {
    private final JournalOptions options;
    private final FlushTracker flushTracker;
    private final JournalHost host;
    private final SegmentList segments;
    private final Attachments attachments = new Attachments();
    private final LoopJournal[] loops;
    private final long recoveredOffset;
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private volatile long durableOffset;
    private volatile long syncedAttachmentBytes;

    // Confined to the committing thread.
    private final ByteBuf frame = Unpooled.buffer();
    private final List<Attachment> frameAttachments = new ArrayList<>();
    private final long[] writtenPositions;
    private long writtenAttachmentBytes;
    private @Nullable Segment unsyncedSegment;
    private boolean isSealed = true;

    /** Confined to the maintaining thread. */
    private final long[] startPositions;

    private SharedJournal(
            JournalOptions options,
            FlushTracker flushTracker,
            JournalHost host,
            SegmentList segments,
            long[] startPositions,
            long[] endPositions) {
        this.options = options;
        this.flushTracker = flushTracker;
        this.host = host;
        this.segments = segments;
        this.startPositions = startPositions.clone();
        writtenPositions = endPositions;
        recoveredOffset = Frames.computeDurableOffset(endPositions);
        durableOffset = recoveredOffset;
        loops = new LoopJournal[options.loopCount()];
        Arrays.setAll(loops, i -> new LoopJournal(this, segments, host, i, startPositions[i], endPositions[i]));
    }

    /** Opens the journal on the calling thread alone. */
    public static SharedJournal open(
            JournalDirectory directory,
            JournalOptions options,
            FlushTracker flushTracker,
            JournalHost host,
            RandomGenerator random)
            throws IOException {
        return open(directory, options, flushTracker, host, random, Runnable::run);
    }

    /**
     * Opens the journal, or creates it in an empty directory. A torn tail is ignored; all other records are durable on
     * return.
     *
     * @param random the source of salts, which clients must not be able to predict
     * @param scanExecutor verifies segments, in parallel if it can
     * @throws CorruptStorageException if synced records are lost
     */
    public static SharedJournal open(
            JournalDirectory directory,
            JournalOptions options,
            FlushTracker flushTracker,
            JournalHost host,
            RandomGenerator random,
            Executor scanExecutor)
            throws IOException {
        Manifest manifest = Recovery.loadManifest(directory, options.loopCount());
        flushTracker.requireFlushedWriteCount(manifest.flushedWriteCount());
        SegmentList segments = new SegmentList(directory, options, random);
        long[] endPositions;
        try {
            endPositions = segments.recover(manifest, scanExecutor);
        } catch (IOException e) {
            segments.close();
            throw e;
        }
        host.requestMaintenance();
        return new SharedJournal(options, flushTracker, host, segments, manifest.startPositions(), endPositions);
    }

    JournalOptions getOptions() {
        return options;
    }

    Attachments getAttachments() {
        return attachments;
    }

    public LoopJournal getJournal(int loopIndex) {
        return loops[loopIndex];
    }

    /** The number of record bytes ever synced. Only a loss of synced data makes it fall, and a restart adds nothing. */
    public long getDurableOffset() {
        return durableOffset;
    }

    /** {@link #getDurableOffset} plus the attachments that have been synced since the opening. */
    public long getDurableBytes() {
        return durableOffset + syncedAttachmentBytes;
    }

    /** The durable offset at the time of opening. */
    public long getRecoveredOffset() {
        return recoveredOffset;
    }

    /** Whether the disk has room for another segment, or a quarter of a segment can be written without one. */
    boolean hasSpace() {
        return flushTracker.hasSpaceForFile(options.segmentBytes())
                || segments.getPreallocatedBytes() >= options.segmentBytes() / 4;
    }

    public long getDiskBytes() {
        return segments.getDiskBytes();
    }

    /** Writes every record whose sync is requested as one frame. Returns whether {@link #syncFrame} must follow. */
    public boolean writeFrame() {
        return writeFrame(false);
    }

    /** Whether recovery would report damage to the last records, and not take it for a torn write. */
    public boolean isSealed() {
        return isSealed || hasFailed();
    }

    /** Like {@link #writeFrame}, but if no record is waiting, writes the empty frame that seals the log. */
    public boolean writeFrameOrSeal() {
        return writeFrame(!isSealed);
    }

    private boolean writeFrame(boolean isEmptyFrameAllowed) {
        if (unsyncedSegment != null) {
            throw new IllegalStateException("the previous frame has not been synced");
        }
        if (hasFailed()) {
            return false;
        }
        LoopJournal.clearBuffer(frame);
        frame.writeZero(Frames.HEADER_BYTES);
        for (int loopIndex = 0; loopIndex < loops.length; loopIndex++) {
            writtenPositions[loopIndex] = loops[loopIndex].moveQueueTo(frame, frameAttachments);
        }
        boolean isEmpty = frame.writerIndex() == Frames.HEADER_BYTES;
        if (isEmpty && !isEmptyFrameAllowed) {
            return false;
        }
        try {
            Segment segment = frameAttachments.isEmpty()
                    ? segments.selectSegment(Frames.alignLength(frame.writerIndex()))
                    : addAttachments();
            int frameLength = frame.writerIndex();
            frame.writeZero(Frames.alignLength(frameLength) - frameLength);
            ByteBuffer bytes = ByteBuffer.wrap(frame.array(), 0, frame.writerIndex());
            bytes.putLong(0, segment.getEntry().salt());
            bytes.putInt(Frames.LENGTH_OFFSET, frameLength);
            bytes.putLong(Frames.DURABLE_OFFSET_OFFSET, Frames.computeDurableOffset(writtenPositions));
            bytes.putInt(Frames.CHECKSUM_OFFSET, Frames.computeFrameChecksum(bytes, frameLength));
            int fileOffset = segment.getEndOffset();
            segment.getFile().appendFrame(fileOffset, bytes);
            unsyncedSegment = segment;
            isSealed = isEmpty;
            if (fileOffset == 0) {
                host.requestMaintenance();
            }
            return true;
        } catch (IOException e) {
            fail(e);
            return false;
        }
    }

    /** Selects the segment of the frame, and adds the attachments that it lacks. A full segment that has them all grows. */
    private Segment addAttachments() throws IOException {
        int recordsLength = frame.writerIndex();
        Segment current = segments.getUsedSegments().getLast();
        long missingBytes = attachments.selectMissing(frameAttachments, current).stream()
                .mapToLong(Attachment::byteCount)
                .sum();
        Segment segment =
                missingBytes == 0 ? current : segments.selectSegment(Math.toIntExact(recordsLength + missingBytes));
        attachments.selectMissing(frameAttachments, segment).forEach(missing -> attachments.writeChunk(missing, frame));
        frameAttachments.clear();
        writtenAttachmentBytes += frame.writerIndex() - recordsLength;
        return segment;
    }

    /** Syncs the frame that was written last, and raises the synced positions. */
    public void syncFrame() {
        Segment segment = unsyncedSegment;
        if (segment == null) {
            throw new IllegalStateException("no frame has been written");
        }
        unsyncedSegment = null;
        try {
            segment.getFile().sync();
        } catch (IOException e) {
            fail(e);
        }
        if (hasFailed()) {
            return;
        }
        segment.addFrame(ByteBuffer.wrap(frame.array()));
        syncedAttachmentBytes = writtenAttachmentBytes;
        // The offset rises first: a message that a synced position releases must carry an offset that covers it.
        durableOffset = Frames.computeDurableOffset(writtenPositions);
        for (int loopIndex = 0; loopIndex < loops.length; loopIndex++) {
            loops[loopIndex].advanceSyncedPosition(writtenPositions[loopIndex]);
        }
    }

    /**
     * Recycles the segments whose records are all released and flushed, and provides a spare segment. Segments need not
     * be recycled in order, so an idle loop retains only those that hold its own records.
     */
    public void maintainSegments() {
        if (hasFailed()) {
            return;
        }
        try {
            // A write precedes the release of its record, so the needed position must be read before the unflushed one.
            long[] neededPositions = Arrays.stream(loops)
                    .mapToLong(LoopJournal::getNeededPosition)
                    .toArray();
            for (int loopIndex = 0; loopIndex < loops.length; loopIndex++) {
                long position = Math.min(neededPositions[loopIndex], flushTracker.getUnflushedPosition(loopIndex));
                startPositions[loopIndex] =
                        Math.max(startPositions[loopIndex], loops[loopIndex].roundDownToBoundary(position));
            }
            List<Segment> freeSegments = segments.findSegmentsBelow(startPositions);
            if (!freeSegments.isEmpty() || !segments.hasSpareSegment()) {
                long[] syncedPositions = Arrays.stream(loops)
                        .mapToLong(LoopJournal::getSyncedPosition)
                        .toArray();
                segments.recycleSegments(
                        freeSegments, startPositions, syncedPositions, flushTracker.getFlushedWriteCount());
            }
            long unflushedBytes = segments.findSegmentsBelow(neededPositions).stream()
                    .mapToLong(Segment::getEndOffset)
                    .sum();
            if (unflushedBytes > options.maxUnflushedBytes()) {
                flushTracker.requestFlush();
            }
        } catch (IOException e) {
            fail(e);
        }
    }

    /** Stops the synced positions permanently, and tells the host if this is the first failure. */
    public void fail(IOException cause) {
        if (hasFailed.compareAndSet(false, true)) {
            host.onFailure(cause);
        }
    }

    public boolean hasFailed() {
        return hasFailed.get();
    }

    /** Closes the files. No other call may be in progress. */
    @Override
    public void close() throws IOException {
        segments.close();
    }
}
