package io.rondo.server.loop;

import java.util.concurrent.Executor;

/** The task queues of an {@link EventLoop}. Code that needs no more than these also runs in the simulator. */
public interface Loop extends Executor {
    /** Queues a task that must not be lost. The caller bounds the number of such tasks. Thread-safe. */
    @Override
    void execute(Runnable task);

    /** Queues new work, unless the queue is full. Thread-safe. */
    boolean offer(Runnable task);

    /** Runs {@code task} once, at the end of the current iteration. Call on this loop. */
    void runAtFlush(Runnable task);

    /** Like {@link #runAtFlush}, but later, since peers and the disk should not wait for the writes to hundreds of clients. */
    void runAtClientFlush(Runnable task);

    /** Whether the caller runs on this loop. */
    boolean isCurrent();
}
