package io.rondo.workload.load;

import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Wakes the workers of an open loop when their next request is due. An event loop's own timers have a resolution of one
 * millisecond, which would be added to every measured latency.
 */
final class Pacer implements AutoCloseable {
    private final List<Worker> workers;
    private final Thread thread;

    Pacer(List<Worker> workers) {
        this.workers = workers;
        this.thread = Thread.ofPlatform().name("bench-pacer").daemon().unstarted(this::wakeWorkersUntilClosed);
    }

    void start() {
        thread.start();
    }

    private void wakeWorkersUntilClosed() {
        while (!Thread.currentThread().isInterrupted()) {
            long horizonNanos = System.nanoTime() + Worker.SEND_AHEAD_NANOS;
            long nextDueNanos = Long.MAX_VALUE;
            for (Worker worker : workers) {
                long dueNanos = worker.getNextDueNanos();
                if (dueNanos <= horizonNanos) {
                    worker.wakeUp();
                    // The worker has not drawn its next due time yet, so look again soon.
                    dueNanos = horizonNanos + Worker.SEND_AHEAD_NANOS / 2;
                }
                nextDueNanos = Math.min(nextDueNanos, dueNanos);
            }
            LockSupport.parkNanos(nextDueNanos - horizonNanos);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
