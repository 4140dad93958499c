package io.rondo.storage.rows;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The last {@link Change} of a loop that the database holds. It is stored atomically with that change. */
record Watermark(long sequence, long journalPosition) {
    static Watermark decode(byte @Nullable [] bytes) {
        if (bytes == null) {
            return new Watermark(0, 0);
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new Watermark(buffer.getLong(), buffer.getLong());
    }

    byte[] encode() {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(sequence)
                .putLong(journalPosition)
                .array();
    }
}
