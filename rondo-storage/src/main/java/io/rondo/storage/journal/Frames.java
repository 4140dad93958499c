package io.rondo.storage.journal;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.host.Journal.RecordWriter;
import io.rondo.storage.CorruptStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * The layout of a segment: frames that are aligned to 8 bytes, one for each group commit. Numbers are big-endian.
 *
 * <pre>
 * frame  = salt:8 checksum:4 frameLength:4 durableOffset:8 chunk*
 * chunk  = loopIndex:4 recordsLength:4 firstPosition:8 record*
 *        | -1:4 recordLength:4 attachmentId:8 record
 * record = payloadLength:4 checksum:4 payload
 * </pre>
 *
 * The salt is random and changes when a file is reused, so neither an old frame nor a payload passes for a frame.
 */
final class Frames {
    static final int ALIGNMENT = 8;
    static final int CHECKSUM_OFFSET = 8;
    static final int LENGTH_OFFSET = 12;
    static final int DURABLE_OFFSET_OFFSET = 16;
    static final int HEADER_BYTES = 24;
    static final int CHUNK_HEADER_BYTES = 16;
    static final int RECORD_HEADER_BYTES = 8;

    /** In place of the loop index of a chunk. */
    static final int ATTACHMENT_CHUNK = -1;

    /** The position of a loop's first record. */
    static final long FIRST_POSITION = 1;

    private Frames() {}

    static int alignLength(int length) {
        return (length + ALIGNMENT - 1) & -ALIGNMENT;
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /**
     * The checksum of the frame that starts at index 0 of the heap buffer {@code frame}. It depends on the salt, or a
     * write that is torn just after the salt would validate the old frame behind it.
     */
    static int computeFrameChecksum(ByteBuffer frame, int frameLength) {
        return computeChecksum(frame.array(), frame.arrayOffset() + LENGTH_OFFSET, frameLength - LENGTH_OFFSET)
                ^ frame.getInt(0);
    }

    /** A salt differs from the zeros of a new file. It is even, while those of releases up to 0.4.0 are odd. */
    static long createSalt(RandomGenerator random) {
        return (random.nextLong() | 1) << 1;
    }

    /** With a salt of an earlier release, also accepts the checksum without the salt, which release 0.1.0 wrote. */
    static boolean hasValidChecksum(ByteBuffer frame, int frameLength) {
        int difference = frame.getInt(CHECKSUM_OFFSET) ^ computeFrameChecksum(frame, frameLength);
        boolean isOldSalt = frame.getLong(0) % 2 != 0;
        return difference == 0 || (isOldSalt && difference == frame.getInt(0));
    }

    /** The number of record bytes that all loops have ever appended below {@code endPositions}. */
    static long computeDurableOffset(long[] endPositions) {
        long offset = 0;
        for (long position : endPositions) {
            offset += position - FIRST_POSITION;
        }
        return offset;
    }

    /** Appends a record to the heap buffer {@code buffer}, or nothing if {@code writer} throws. Returns its length with the header. */
    static int writeRecord(ByteBuf buffer, RecordWriter writer) {
        int recordIndex = buffer.writerIndex();
        int payloadIndex = recordIndex + RECORD_HEADER_BYTES;
        buffer.writeLong(0);
        try {
            writer.writeTo(buffer);
        } catch (RuntimeException e) {
            buffer.writerIndex(recordIndex);
            throw e;
        }
        int payloadLength = buffer.writerIndex() - payloadIndex;
        buffer.setInt(recordIndex, payloadLength);
        buffer.setInt(recordIndex + Integer.BYTES, computeChecksum(buffer.array(), payloadIndex, payloadLength));
        return RECORD_HEADER_BYTES + payloadLength;
    }

    /** Verifies the record at {@code fileOffset}, which cannot pass {@code endOffset}, and returns its payload. */
    static ByteBuffer readRecord(SegmentReader reader, int fileOffset, int endOffset) throws IOException {
        ByteBuffer header = reader.read(fileOffset, RECORD_HEADER_BYTES);
        int payloadLength = header.getInt();
        int checksum = header.getInt();
        int payloadOffset = fileOffset + RECORD_HEADER_BYTES;
        if (payloadLength >= 0 && payloadLength <= endOffset - payloadOffset) {
            ByteBuffer payload = reader.read(payloadOffset, payloadLength);
            if (computeChecksum(payload.array(), payload.arrayOffset(), payloadLength) == checksum) {
                return payload;
            }
        }
        throw new CorruptStorageException(
                "journal file " + reader.getFileName() + " has a damaged record at offset " + fileOffset);
    }
}
