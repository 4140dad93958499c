package io.rondo.server.loop;

/** Lets the tests of other packages choose the threads of a pool. On a slow machine, its watchdog can undo that at any time. */
public final class ThreadSharing {
    private ThreadSharing() {}

    public static void setActiveThreadCount(LoopPool pool, int threadCount) {
        pool.setActiveThreadCount(threadCount);
    }
}
