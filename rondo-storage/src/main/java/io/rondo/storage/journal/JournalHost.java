package io.rondo.storage.journal;

import java.io.IOException;

/** Schedules the work of a {@link SharedJournal}. No method may call back into the journal before it returns. */
public interface JournalHost {
    /** Asks for {@link SharedJournal#writeFrame} and {@link SharedJournal#syncFrame}, until no frame is left. */
    void requestCommit();

    /** Asks for {@link SharedJournal#maintainSegments}. */
    void requestMaintenance();

    /** Runs a task that blocks on disk reads. */
    void executeRead(Runnable task);

    /** Runs {@code task} on an event loop. */
    void executeOnLoop(int loopIndex, Runnable task);

    /** The synced position of {@code loopIndex} has risen. */
    void onSynced(int loopIndex);

    /** An I/O error has stopped the journal permanently. Called at most once. */
    void onFailure(IOException cause);
}
