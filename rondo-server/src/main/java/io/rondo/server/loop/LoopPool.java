package io.rondo.server.loop;

import io.rondo.server.loop.IterationStatistics.Totals;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Event loops that share threads while the load is moderate. A thread for each would fill the cores with the wake-ups and packets of
 * tiny batches. With {@code n} active threads, thread {@code i % n} runs loop {@code i}. See journal/shared-threads.md. Thread-safe.
 */
public final class LoopPool {
    /** A thread that has not finished an iteration for this long loses its guests. */
    static final long WATCHDOG_INTERVAL_NANOS = 2_000_000;

    private final List<EventLoop> loops = new ArrayList<>();
    private final ThreadCountPolicy policy = new ThreadCountPolicy(System.nanoTime());

    /** By thread, the iterations before the current window. */
    private final List<Totals> earlierIterations = new ArrayList<>();

    private volatile int activeThreadCount;
    private boolean isSharingAllowed;
    private boolean isStopping;

    /** Confined to the first thread. */
    private long windowStartNanos = System.nanoTime();

    /** Returns the index of {@code loop}. Call before any loop starts. */
    synchronized int addLoop(EventLoop loop) {
        loops.add(loop);
        earlierIterations.add(Totals.ZERO);
        activeThreadCount = loops.size();
        return loops.size() - 1;
    }

    /** From this call on, no task may wait for another loop of this pool. */
    public synchronized void allowSharing() {
        isSharingAllowed = true;
    }

    /** Gives every loop its own thread for good, which is the one that terminates it. */
    synchronized void stopSharing() {
        setActiveThreadCount(loops.size());
        isStopping = true;
    }

    public int getActiveThreadCount() {
        return activeThreadCount;
    }

    /** The loop whose thread runs loop {@code index}. */
    EventLoop getHost(int index) {
        return loops.get(index % activeThreadCount);
    }

    EventLoop[] listGuests(int threadIndex, int threadCount) {
        return IntStream.iterate(threadIndex + threadCount, index -> index < loops.size(), index -> index + threadCount)
                .mapToObj(loops::get)
                .toArray(EventLoop[]::new);
    }

    /** Each active thread calls this after each iteration. */
    void adaptThreadCount(int threadIndex, int threadCount, long nowNanos) {
        if (threadIndex + threadCount < loops.size()
                && getStatistics(threadIndex).getRecentDurationNanos() > ThreadCountPolicy.MAX_SHARED_DURATION_NANOS) {
            handleOverload(nowNanos);
        } else if (threadIndex == 0 && nowNanos - windowStartNanos >= ThreadCountPolicy.WINDOW_NANOS) {
            finishWindow(nowNanos);
        }
    }

    /** Blocks while thread {@code threadIndex} is not active. The last thread meanwhile watches the active ones. */
    void waitUntilActive(int threadIndex) {
        while (threadIndex >= activeThreadCount) {
            if (threadIndex < loops.size() - 1) {
                LockSupport.park();
            } else {
                long startNanos = System.nanoTime();
                LockSupport.parkNanos(WATCHDOG_INTERVAL_NANOS);
                if (System.nanoTime() - startNanos >= WATCHDOG_INTERVAL_NANOS && isAnyThreadStalledSince(startNanos)) {
                    setActiveThreadCount(loops.size());
                }
            }
        }
    }

    synchronized void setActiveThreadCount(int threadCount) {
        if (!isStopping && threadCount != activeThreadCount) {
            activeThreadCount = threadCount;
            loops.forEach(EventLoop::wakeOwnThread);
        }
    }

    private synchronized void handleOverload(long nowNanos) {
        policy.recordOverload(nowNanos);
        setActiveThreadCount(loops.size());
    }

    private synchronized void finishWindow(long nowNanos) {
        List<Totals> iterations = new ArrayList<>();
        for (int index = 0; index < loops.size(); index++) {
            Totals totals = getStatistics(index).getTotals();
            iterations.add(totals.subtract(earlierIterations.set(index, totals)));
        }
        if (isSharingAllowed) {
            setActiveThreadCount(policy.selectThreadCount(
                    loops.size(), iterations.subList(0, activeThreadCount), nowNanos - windowStartNanos, nowNanos));
        }
        windowStartNanos = nowNanos;
    }

    private boolean isAnyThreadStalledSince(long sinceNanos) {
        for (int index = 0; index < activeThreadCount; index++) {
            if (getStatistics(index).getLastEndNanos() - sinceNanos < 0) {
                return true;
            }
        }
        return false;
    }

    private IterationStatistics getStatistics(int threadIndex) {
        return loops.get(threadIndex).getThread().getStatistics();
    }
}
