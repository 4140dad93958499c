package io.rondo.storage.journal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A segment file. A crash may keep or lose each byte written since the last {@link #sync}, in any combination. It does
 * not change other bytes. Reads may run concurrently with each other and with one writer.
 */
public interface JournalFile extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code destination} from {@code offset}. Throws if the file ends first. */
    void read(long offset, ByteBuffer destination) throws IOException;

    /** Writes all of {@code source}, extending the file if necessary. Bytes after the written ones may become zero. */
    void write(long offset, ByteBuffer source) throws IOException;

    /**
     * Like {@link #write}, for a frame at offset 0 or at the end of the previous one. The caller leaves {@code frame}
     * unchanged until it has called {@link #sync}, and no read reaches its bytes before that.
     */
    default void appendFrame(long offset, ByteBuffer frame) throws IOException {
        write(offset, frame);
    }

    /** Makes every earlier write durable, including writes of an earlier process. */
    void sync() throws IOException;
}
