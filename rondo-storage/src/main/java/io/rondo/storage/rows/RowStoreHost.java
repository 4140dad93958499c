package io.rondo.storage.rows;

import io.rondo.storage.budget.BackgroundBudget;
import java.io.IOException;

/** Schedules the work of a {@link SharedRowStore}, and tells it the state of the journal. */
public interface RowStoreHost {
    /** Asks for {@link RowWriter#runStep}, until that is idle. */
    void requestWriting();

    /** Runs a task that blocks on disk reads within single tokens. It must not wait behind scans. */
    void executeLookup(Runnable task);

    /** Runs a slow task, such as a disk read of many tokens. */
    void executeScan(Runnable task);

    /** Runs a client's large read, at a lower priority than the event loops. */
    default void executeLargeRead(Runnable task) {
        executeScan(task);
    }

    /** Called between the parts of a read, which may pause there. */
    default void pauseIfDue() {}

    /** What scans, imports and compactions draw on. */
    BackgroundBudget getBackgroundBudget();

    /** Runs a task that writes a sorted file or removes damage. Reads must not wait behind it. */
    void executeImport(Runnable task);

    /** Queues {@code task} for an event loop. */
    void executeOnLoop(int loopIndex, Runnable task);

    /** Starts to sync the journal of the calling event loop. */
    void requestSync(int loopIndex);

    /** Any thread may call. */
    long getSyncedPosition(int loopIndex);

    /** Whether the calling event loop is replaying its journal. */
    boolean isReplaying(int loopIndex);

    /** A read or write of the database has failed. The read's callback never runs. */
    void onFailure(IOException cause);
}
