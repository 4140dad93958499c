package io.rondo.server.loop;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.internal.ThreadExecutorMap;
import io.rondo.storage.linux.SystemCall;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one {@link EventLoop}. While its {@link LoopPool} has fewer active threads than loops, it either stands by, or also runs
 * other loops, its guests. Each {@link Step} of an iteration then runs for all of them, so that a task from one to another needs no wake-up.
 */
final class LoopThread extends FastThreadLocalThread {
    /** A thread can wait for the sockets of one loop only, so it polls those of its guests at least this often. */
    static final long GUEST_POLL_INTERVAL_NANOS = 200_000;

    private static final long MAX_WAIT_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final int PR_SET_TIMERSLACK = 29;

    /** By default, Linux ends every timed wait up to 50 µs late. */
    private static final long TIMER_SLACK_NANOS = 1000;

    private enum Step {
        HANDLE_EVENTS,
        RUN_TASKS,
        RUN_LATE_TASKS,
        FLUSH_PEERS,
        FLUSH_CLIENTS
    }

    private final EventLoop ownLoop;
    private final LoopPool pool;
    private final int index;
    private final IterationStatistics statistics = new IterationStatistics();

    // Confined to this thread.
    private EventLoop currentLoop;
    private EventLoop[] guests = {};
    private boolean hasWork;

    LoopThread(String name, EventLoop ownLoop, LoopPool pool, int index) {
        // Netty's allocator keeps caches only for a thread that was given a Runnable, and that has an executor.
        super(() -> ownLoop.getThread().runLoops(), name);
        this.ownLoop = ownLoop;
        this.pool = pool;
        this.index = index;
        currentLoop = ownLoop;
        setDaemon(true);
    }

    static @Nullable EventLoop findCurrentLoop(Thread thread) {
        return thread instanceof LoopThread loopThread ? loopThread.currentLoop : null;
    }

    IterationStatistics getStatistics() {
        return statistics;
    }

    /** Whether none of this thread's loops has a queued task. Call on this thread. */
    boolean isIdle() {
        for (EventLoop guest : guests) {
            if (guest.hasQueuedTasks()) {
                return false;
            }
        }
        return !ownLoop.hasQueuedTasks();
    }

    private void runLoops() {
        SystemCall.PRCTL.call(PR_SET_TIMERSLACK, TIMER_SLACK_NANOS);
        ThreadExecutorMap.setCurrentExecutor(ownLoop.getIo());
        ownLoop.lock();
        try {
            ownLoop.registerDiskSignal();
            while (!ownLoop.getIo().isShuttingDown()) {
                int threadCount = pool.getActiveThreadCount();
                if (index < threadCount) {
                    runIterations(threadCount);
                } else {
                    ownLoop.unlock();
                    pool.waitUntilActive(index);
                    ownLoop.lock();
                }
            }
        } catch (Throwable cause) {
            ownLoop.fail(cause);
        }
        ownLoop.terminate();
    }

    private void runIterations(int threadCount) {
        guests = pool.listGuests(index, threadCount);
        long maxWaitNanos = guests.length > 0 ? GUEST_POLL_INTERVAL_NANOS : Long.MAX_VALUE;
        long waitNanos = 0;
        while (pool.getActiveThreadCount() == threadCount && !ownLoop.getIo().isShuttingDown()) {
            hasWork = ownLoop.handleEvents(waitNanos);
            long startNanos = System.nanoTime();
            hasWork |= !isIdle();
            runStep(Step.HANDLE_EVENTS);
            runStep(Step.RUN_TASKS);
            runStep(Step.RUN_LATE_TASKS);
            runStep(Step.FLUSH_PEERS);
            runStep(Step.FLUSH_CLIENTS);
            long endNanos = System.nanoTime();
            statistics.recordIteration(startNanos, endNanos, hasWork);
            pool.adaptThreadCount(index, threadCount, endNanos);
            long waitMicros = ownLoop.getDeadlineMicros() - EventLoop.getMonotonicMicros();
            waitNanos = Math.min(1000 * Math.clamp(waitMicros, 0, MAX_WAIT_MICROS), maxWaitNanos);
        }
    }

    /** The own loop is last, because it sends the guests' messages. A guest is locked for one step, so that its own thread can take it back at any time. */
    private void runStep(Step step) {
        for (EventLoop guest : guests) {
            if (guest.tryLock()) {
                currentLoop = guest;
                try {
                    if (step == Step.HANDLE_EVENTS) {
                        hasWork |= guest.handleEvents(0);
                    }
                    runStep(step, guest);
                } catch (Throwable cause) {
                    guest.fail(cause);
                }
                currentLoop = ownLoop;
                guest.unlock();
            }
        }
        runStep(step, ownLoop);
    }

    private void runStep(Step step, EventLoop loop) {
        switch (step) {
            case HANDLE_EVENTS -> hasWork |= loop.runChannelTasks();
            case RUN_TASKS -> loop.runTasksAndPoll();
            // What has arrived meanwhile shares this iteration's writes, and need not wait for the next one's reads.
            case RUN_LATE_TASKS -> {
                if (loop.hasQueuedTasks()) {
                    loop.runTasksAndPoll();
                }
            }
            case FLUSH_PEERS -> loop.flushPeersAndDisk();
            case FLUSH_CLIENTS -> loop.flushClients();
        }
    }
}
