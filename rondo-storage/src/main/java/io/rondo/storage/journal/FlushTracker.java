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

    /**
     * A count that never decreases, not even in a crash. The journal stores it when it deletes records, and refuses to
     * open with a row store that reports less. A store that cannot be rolled back may return a constant.
     */
    long getFlushedWriteCount() throws IOException;
}
