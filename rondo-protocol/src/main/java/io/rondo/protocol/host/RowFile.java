package io.rondo.protocol.host;

import io.rondo.protocol.Settings;
import io.rondo.protocol.row.RowBlocks;
import io.rondo.protocol.row.Write;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Sorted rows that enter the {@link RowStore} as one file, without a journal record. No method blocks. Each callback runs
 * later on the event loop, and until then only {@link #discard} may be called.
 */
public interface RowFile {
    /** Fewer rows are cheaper to write through the journal. */
    static long getMinBytes(Settings settings) {
        return settings.chunkBytes() / 2;
    }

    /** The size of the rows at which a file ends. */
    static long getMaxBytes(Settings settings) {
        return 1024L * settings.chunkBytes();
    }

    /** Adds at least one row. All keys of a file ascend. */
    void append(List<Write.Put> rows, Runnable onWritten);

    /** Adds the rows of {@code blocks}, of which there may be none, to a file that has rows. */
    void appendBlocks(RowBlocks blocks, Runnable onWritten);

    void finish(Runnable onFinished);

    /**
     * Adds the finished file to the store, once the journal has synced the record at {@code journalPosition}. Later
     * writes take effect after it. An earlier write that is not {@linkplain RowStore#flush flushed} may take effect
     * before or after it. No read of the file's tokens may start until {@code onDurable} runs.
     *
     * @param onDurable gets the argument for {@link RowStore#requireVersion}
     */
    void ingest(long journalPosition, LongConsumer onDurable);

    /** Deletes the file, instead of {@link #ingest}. A pending callback may still run. */
    void discard();
}
