package io.rondo.workload.check;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A self-validating value: the writer and the version, then incompressible bytes derived from those and from the row's
 * key. A value that is damaged, or returned for another row, does not decode.
 */
public record Payload(long writerId, long version) {
    /** With its key and version, a row has about 200 bytes. */
    public static final int ROW_PAYLOAD_BYTES = 184;

    private static final int HEADER_BYTES = 2 * Long.BYTES;

    /** Encodes this payload for one row. {@code sizeBytes} is a multiple of 8. */
    public ByteBuffer encode(long partition, long row, int sizeBytes) {
        ByteBuffer bytes = ByteBuffer.allocate(sizeBytes).putLong(writerId).putLong(version);
        SplittableRandom filler = newFiller(partition, row);
        while (bytes.hasRemaining()) {
            bytes.putLong(filler.nextLong());
        }
        return bytes.flip();
    }

    /** Returns the payload in {@code bytes}, or null if {@link #encode} did not produce them for this row. */
    public static @Nullable Payload decode(@Nullable ByteBuffer bytes, long partition, long row, int sizeBytes) {
        if (bytes == null || bytes.remaining() != sizeBytes) {
            return null;
        }
        int start = bytes.position();
        Payload payload = new Payload(bytes.getLong(start), bytes.getLong(start + Long.BYTES));
        SplittableRandom filler = payload.newFiller(partition, row);
        for (int offset = HEADER_BYTES; offset < sizeBytes; offset += Long.BYTES) {
            if (bytes.getLong(start + offset) != filler.nextLong()) {
                return null;
            }
        }
        return payload;
    }

    private SplittableRandom newFiller(long partition, long row) {
        return new SplittableRandom(hash(hash(hash(writerId) ^ version) ^ partition) ^ row);
    }

    private static long hash(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
