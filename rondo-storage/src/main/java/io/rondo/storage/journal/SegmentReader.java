package io.rondo.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads one segment through a buffer, so that nearby reads share a system call. */
final class SegmentReader {
    static final int SEQUENTIAL_BUFFER_BYTES = 256 << 10;

    private final Segment segment;
    private final int endOffset;
    private final int bufferBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private int bufferOffset;

    /** Creates a reader that reads ahead by up to {@code bufferBytes}, and never past {@code endOffset}. */
    SegmentReader(Segment segment, int endOffset, int bufferBytes) {
        this.segment = segment;
        this.endOffset = endOffset;
        this.bufferBytes = bufferBytes;
    }

    String getFileName() {
        return segment.getFileName();
    }

    /** Returns a heap buffer that is valid until the next read. */
    ByteBuffer read(int offset, int length) throws IOException {
        return fillBuffer(offset, length).slice(offset - bufferOffset, length);
    }

    long readLong(int offset) throws IOException {
        return fillBuffer(offset, Long.BYTES).getLong(offset - bufferOffset);
    }

    private ByteBuffer fillBuffer(int offset, int length) throws IOException {
        if (offset < bufferOffset || offset + length > bufferOffset + buffer.limit()) {
            int readLength = Math.max(length, Math.min(bufferBytes, endOffset - offset));
            if (buffer.capacity() < readLength) {
                buffer = ByteBuffer.allocate(readLength);
            }
            segment.getFile().read(offset, buffer.clear().limit(readLength));
            bufferOffset = offset;
        }
        return buffer;
    }
}
