package io.rondo.storage;

/** What the server supplies to {@link Storage}. Any thread may call these methods, and none may block. */
public interface StorageHost {
    /** Queues {@code task} for an event loop, which runs it and then polls its engine. Never runs it in the call. */
    void executeOnLoop(int loopIndex, Runnable task);

    /** Makes an event loop poll its engine, because its synced journal position has risen. */
    void wakeLoop(int loopIndex);

    /**
     * Storage has failed permanently: synced positions no longer rise, and reads may never complete. Called at most
     * once. {@code cause} is a {@link CorruptStorageException} if stored data is damaged.
     */
    void onFatalError(Throwable cause);
}
