package io.rondo.storage.journal;

import java.io.IOException;

/** What the journal must know of the row store to delete records. Called by {@link SharedJournal#maintainSegments}. */
public interface FlushTracker {
    /**
     * A lower bound of the journal positions of the writes of {@code loopIndex} that a crash would lose, or
     * {@link Long#MAX_VALUE} if there is no such write.
     */
    long getUnflushedPosition(int loopIndex) throws IOException;

    /** Starts a flush without waiting for it. Called while unflushed writes retain too many released segments. */
    void requestFlush() throws IOException;

    /** Whether a new file of {@code byteCount} leaves the disk its last reserve. Never blocks, and any thread may call. */
    boolean hasSpaceForFile(long byteCount);

    /** A count that never decreases, not even in a crash. A store that cannot be rolled back may return a constant. */
    long getFlushedWriteCount() throws IOException;

    /** Gets, at opening, the count with which the journal last deleted records. A store that has less has lost its rows. */
    default void requireFlushedWriteCount(long writeCount) throws IOException {}
}
