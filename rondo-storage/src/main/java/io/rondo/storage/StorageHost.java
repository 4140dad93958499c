package io.rondo.storage;

import java.util.concurrent.Executor;

/** What the server supplies to {@link Storage}. Any thread may call these methods, and none may block. */
public interface StorageHost {
    /** Queues {@code task} for an event loop, which runs it and then polls its engine. Never runs it in the call. */
    void executeOnLoop(int loopIndex, Runnable task);

    /** Makes an event loop poll its engine, because its synced journal position has risen. */
    void wakeLoop(int loopIndex);

    /** The total CPU time of the event loops, from which background work derives its budget. */
    default long getLoopCpuNanos() {
        return 0;
    }

    /** Runs a client's large read. A host that has no threads of low priority passes it to {@code fallback}. */
    default void executeLargeRead(Runnable read, Executor fallback) {
        fallback.execute(read);
    }

    /** Called between the parts of a read. It may block a thread of {@link #executeLargeRead} briefly, and no other. */
    default void pauseIfDue() {}

    /**
     * Storage has failed permanently: synced positions no longer rise, and reads may never complete. Called at most
     * once. {@code cause} is a {@link CorruptStorageException} if stored data is damaged.
     */
    void onFatalError(Throwable cause);
}
