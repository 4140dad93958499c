package io.rondo.protocol.recovery;

import io.rondo.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Limits the attempts in flight, so that the requests for a backlog cannot crowd out their own answers. An attempt
 * occupies the window until it succeeds or times out. Timeouts follow the peers' queueing delay, and a long one fills more
 * of the window, so queues shrink when they grow. Tasks with fewer failures go first, which keeps those on an unavailable range from starving the rest.
 */
final class AttemptWindow {
    private static final int CAPACITY = 64;
    private static final int MAX_WEIGHT = 16;

    /** No barrier passes a backlog, so memory grows until it ends. This part of it is attempted however slow the peers are. */
    private static final int BACKLOG_DIVISOR = 16;

    /** A quarter of the requests that clients may have in flight. */
    private static final int MAX_ACTIVE_COUNT = 256;

    private final Scheduler scheduler;
    private final NavigableSet<Task> queue = new TreeSet<>(Comparator.<Task>comparingInt(task -> task.failureCount)
            .thenComparingLong(task -> task.micros)
            .thenComparingLong(task -> task.sequence));
    private final long microsPerWeight;
    private long taskCount;
    private int activeWeight;
    private int activeCount;

    /** An attempt weighs 1 for each {@code microsPerWeight} of its timeout. */
    AttemptWindow(Scheduler scheduler, long microsPerWeight) {
        this.microsPerWeight = microsPerWeight;
        this.scheduler = scheduler;
    }

    /**
     * @param micros orders tasks with equally many failures
     * @param attempt sends requests, and returns their timeout in microseconds
     */
    Task createTask(long micros, LongSupplier attempt) {
        return new Task(micros, attempt);
    }

    private void startAttempts() {
        while (!queue.isEmpty()
                && (activeWeight < CAPACITY
                        || activeCount < Math.min(MAX_ACTIVE_COUNT, queue.size() / BACKLOG_DIVISOR))) {
            queue.removeFirst().start();
        }
    }

    final class Task {

        private final long micros;
        private final long sequence = taskCount++;
        private final LongSupplier attempt;
        private Scheduler.Timer timeout = Scheduler.Timer.NONE;
        private int failureCount;
        private int weight;
        private boolean isQueued;
        private boolean isActive;

        private Task(long micros, LongSupplier attempt) {

            this.micros = micros;
            this.attempt = attempt;
        }

        boolean isQueued() {
            return isQueued;
        }

        /** Makes an attempt as soon as the window allows. */
        void request() {
            if (isActive) {
                var _ = attempt.getAsLong();
            } else if (!isQueued) {
                isQueued = true;
                queue.add(this);
                // The caller may request a whole backlog, whose oldest tasks should start first.
                scheduler.defer(AttemptWindow.this::startAttempts);
            }
        }

        /** Withdraws the task from the queue or the window, and forgets its failures. */
        void reset() {
            if (isQueued) {
                isQueued = false;
                queue.remove(this);
            }
            leaveWindow();
            failureCount = 0;
        }

        private void start() {
            isQueued = false;
            isActive = true;
            activeCount++;

            long timeoutMicros = attempt.getAsLong();
            if (isActive) {
                weight = Math.clamp(timeoutMicros / microsPerWeight, 1, MAX_WEIGHT);
                activeWeight += weight;
                timeout = scheduler.schedule(timeoutMicros, () -> {
                    failureCount++;
                    leaveWindow();
                });
            }
        }

        private void leaveWindow() {
            if (isActive) {
                isActive = false;
                activeCount--;
                activeWeight -= weight;
                weight = 0;
                timeout.cancel();
                scheduler.defer(AttemptWindow.this::startAttempts);
            }
        }
    }
}
