package io.rondo.storage.journal;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One use of a segment file, with an index from each loop's positions to file offsets. Thread-safe. */
final class Segment {
    static final String FILE_PREFIX = "segment-";

    /** Consecutive records of one loop, from a file offset to the end of their chunk. */
    record Extent(int startOffset, int endOffset) {}

    private static final class ChunkIndex {
        long firstPosition;
        long endPosition;
        /** The first position of each chunk, relative to {@code firstPosition}. */
        final IntArrayList positions = new IntArrayList();

        final IntArrayList fileOffsets = new IntArrayList();

        void addChunk(long position, int fileOffset, int recordsLength) {
            if (positions.isEmpty()) {
                firstPosition = position;
            }
            positions.add(Math.toIntExact(position - firstPosition));
            fileOffsets.add(fileOffset);
            endPosition = position + recordsLength;
        }
    }

    private final Manifest.Entry entry;
    private final JournalFile file;
    private final ChunkIndex[] indexes;
    private final Map<Long, Extent> attachmentsById = new HashMap<>();
    private int endOffset;

    Segment(Manifest.Entry entry, JournalFile file, int loopCount) {
        this.entry = entry;
        this.file = file;
        indexes = new ChunkIndex[loopCount];
        Arrays.setAll(indexes, _ -> new ChunkIndex());
    }

    Manifest.Entry getEntry() {
        return entry;
    }

    String getFileName() {
        return entry.getFileName();
    }

    JournalFile getFile() {
        return file;
    }

    /** The file offset of the next frame. */
    synchronized int getEndOffset() {
        return endOffset;
    }

    /** Indexes the valid frame that is stored at {@link #getEndOffset} and starts at index 0 of {@code frame}. */
    synchronized void addFrame(ByteBuffer frame) {
        int frameLength = frame.getInt(Frames.LENGTH_OFFSET);
        for (int offset = Frames.HEADER_BYTES; offset < frameLength; ) {
            int loopIndex = frame.getInt(offset);
            int recordsLength = frame.getInt(offset + Integer.BYTES);
            long position = frame.getLong(offset + 2 * Integer.BYTES);
            offset += Frames.CHUNK_HEADER_BYTES;
            if (loopIndex == Frames.ATTACHMENT_CHUNK) {
                attachmentsById.put(position, new Extent(endOffset + offset, endOffset + offset + recordsLength));
            } else {
                indexes[loopIndex].addChunk(position, endOffset + offset, recordsLength);
            }
            offset += recordsLength;
        }
        endOffset += Frames.alignLength(frameLength);
    }

    /** The position of the first record of {@code loopIndex}, or 0 if it has none here. */
    synchronized long getFirstPosition(int loopIndex) {
        return indexes[loopIndex].firstPosition;
    }

    /** The position after the last record of {@code loopIndex}, or 0 if it has none here. */
    synchronized long getEndPosition(int loopIndex) {
        return indexes[loopIndex].endPosition;
    }

    /** Whether every record of every loop is below that loop's element of {@code positions}. */
    synchronized boolean isBelow(long[] positions) {
        for (int loopIndex = 0; loopIndex < indexes.length; loopIndex++) {
            if (indexes[loopIndex].endPosition > positions[loopIndex]) {
                return false;
            }
        }
        return true;
    }

    synchronized @Nullable Extent findAttachment(long attachmentId) {
        return attachmentsById.get(attachmentId);
    }

    /** Locates the record at {@code position}, or returns null if another segment holds it. */
    synchronized @Nullable Extent findExtent(int loopIndex, long position) {
        ChunkIndex index = indexes[loopIndex];
        if (position < index.firstPosition || position >= index.endPosition) {
            return null;
        }
        int relativePosition = (int) (position - index.firstPosition);
        int chunkCount = index.positions.size();
        int match = Arrays.binarySearch(index.positions.elements(), 0, chunkCount, relativePosition);
        int chunk = match >= 0 ? match : -match - 2;
        int chunkEnd = chunk + 1 < chunkCount
                ? index.positions.getInt(chunk + 1)
                : (int) (index.endPosition - index.firstPosition);
        int baseOffset = index.fileOffsets.getInt(chunk) - index.positions.getInt(chunk);
        return new Extent(baseOffset + relativePosition, baseOffset + chunkEnd);
    }
}
