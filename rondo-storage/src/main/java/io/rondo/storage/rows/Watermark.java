package io.rondo.storage.rows;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The last change of a loop that the database holds, stored atomically with it. A change is one call of {@code RowStore.write}. */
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
