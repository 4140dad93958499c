package io.rondo.storage.journal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the records of one loop by position. It is fastest when positions ascend. */
final class RecordCursor {
    private final List<Segment> segments;
    private final int loopIndex;
    private final int bufferBytes;
    private int segmentIndex;
    private long copiedBytes;
    private @Nullable SegmentReader reader;

    RecordCursor(List<Segment> segments, int loopIndex, int bufferBytes) {
        this.segments = segments;
        this.loopIndex = loopIndex;
        this.bufferBytes = bufferBytes;
    }

    byte[] copyRecord(long position) {
        try {
            ByteBuffer payload = readRecord(position);
            byte[] record = new byte[payload.remaining()];
            payload.get(record);
            copiedBytes += record.length;
            return record;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The total length of the results of {@link #copyRecord}. */
    long getCopiedBytes() {
        return copiedBytes;
    }

    /** Returns the payload in a heap buffer that is valid until the next read. */
    ByteBuffer readRecord(long position) throws IOException {
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(segmentIndex);
            Segment.Extent extent = segment.findExtent(loopIndex, position);
            if (extent != null) {
                if (reader == null) {
                    reader = new SegmentReader(segment, segment.getEndOffset(), bufferBytes);
                }
                return Frames.readRecord(reader, extent.startOffset(), extent.endOffset());
            }
            segmentIndex = (segmentIndex + 1) % segments.size();
            reader = null;
        }
        throw new IllegalStateException("no segment holds position " + position + " of loop " + loopIndex);
    }
}
