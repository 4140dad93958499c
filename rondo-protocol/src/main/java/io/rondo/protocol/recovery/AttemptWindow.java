package io.rondo.protocol.recovery;

import io.rondo.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Limits the attempts in flight, so that the requests for a backlog cannot crowd out their own answers. An attempt occupies the window
 * until it succeeds or times out. Tasks with fewer failures go first, which keeps those on an unavailable range from starving the rest.
 */
final class AttemptWindow {
    private static final int CAPACITY = 64;

    private final Scheduler scheduler;
    private final NavigableSet<Task> queue = new TreeSet<>(Comparator.<Task>comparingInt(task -> task.failureCount)
            .thenComparingLong(task -> task.micros)
            .thenComparingLong(task -> task.sequence));
    private long taskCount;
    private int activeCount;

    AttemptWindow(Scheduler scheduler) {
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
        while (!queue.isEmpty() && activeCount < CAPACITY) {
            queue.removeFirst().start();
        }
    }

    final class Task {

        private final long micros;
        private final long sequence = taskCount++;
        private final LongSupplier attempt;
        private Scheduler.Timer timeout = Scheduler.Timer.NONE;
        private int failureCount;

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

                timeout.cancel();
                scheduler.defer(AttemptWindow.this::startAttempts);
            }
        }
    }
}
