package io.rondo.protocol.runtime;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.host.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs an engine's timers and deferred tasks. Nearly every timer is cancelled long before its deadline, so timers stay in an unsorted
 * bucket for each 4 ms until the earliest of its timers is due, and only those that are still scheduled then enter the heap.
 */
public final class Scheduler {
    /** A task that runs once, unless it is cancelled. */
    public static final class Timer {
        /** A timer that is not scheduled. */
        public static final Timer NONE = new Timer(0, null);

        private final long deadlineMicros;
        private @Nullable Runnable task;

        private Timer(long deadlineMicros, @Nullable Runnable task) {
            this.deadlineMicros = deadlineMicros;
            this.task = task;
        }

        public boolean isScheduled() {
            return task != null;
        }

        public void runNow() {
            Runnable dueTask = requireNonNull(task);
            task = null;
            dueTask.run();
        }

        public void runIfScheduled() {
            if (task != null) {
                runNow();
            }
        }

        public void cancel() {
            if (task != null) {
                task = null;
            }
        }
    }

    private static final int BUCKET_SHIFT = 12;

    private static final class Bucket {
        final long key;
        final List<Timer> timers = new ArrayList<>();
        long earliestMicros = Long.MAX_VALUE;

        Bucket(long key) {
            this.key = key;
        }
    }

    private final Clock clock;
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>((first, second) -> Long.compare(first.deadlineMicros, second.deadlineMicros));
    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private final ArrayDeque<Runnable> followUps = new ArrayDeque<>();
    private @Nullable Bucket lastBucket;
    private long earliestBucketMicros = Long.MAX_VALUE;

    public Scheduler(Clock clock) {
        this.clock = clock;
    }

    /** The monotonic time. */
    public long getNowMicros() {
        return clock.getMonotonicMicros();
    }

    public long getClusterMicros() {
        return clock.getClusterMicros();
    }

    /** See {@link Clock#getConfirmationDeadlineMicros}. */
    public boolean isClusterTimeConfirmed() {
        return clock.getMonotonicMicros() < clock.getConfirmationDeadlineMicros();
    }

    /** See {@link Clock#getTtlDelayMicros}. */
    public long getTtlDelayMicros() {
        return clock.getTtlDelayMicros();
    }

    /** See {@link Clock#mayStartTtl}. */
    public boolean mayStartTtl() {
        return clock.mayStartTtl();
    }

    public Timer schedule(long delayMicros, Runnable task) {
        Timer timer = new Timer(clock.getMonotonicMicros() + Math.max(1, delayMicros), task);
        long key = timer.deadlineMicros >> BUCKET_SHIFT;
        if (lastBucket == null || lastBucket.key != key) {
            lastBucket = buckets.computeIfAbsent(key, Bucket::new);
        }
        lastBucket.timers.add(timer);
        lastBucket.earliestMicros = Math.min(lastBucket.earliestMicros, timer.deadlineMicros);
        earliestBucketMicros = Math.min(earliestBucketMicros, timer.deadlineMicros);
        return timer;
    }

    /** Runs {@code task} after the inputs of this loop iteration. That batches work and keeps the stack flat. */
    public void defer(Runnable task) {
        deferred.add(task);
    }

    /** Runs {@code task} when the current message handler or task has returned, and before any other. */
    public void runNext(Runnable task) {
        followUps.add(task);
    }

    /** Ends the current step by running what {@link #runNext} has queued. */
    public void finishStep() {
        while (!followUps.isEmpty()) {
            followUps.remove().run();
        }
    }

    /** Runs the deferred tasks and then the due timers, so that no timeout fires for an answer that has arrived. */
    public void runDueTasks() {
        runDeferredTasks();
        long nowMicros = clock.getMonotonicMicros();
        while (earliestBucketMicros <= nowMicros) {
            moveFirstBucketToHeap();
        }
        while (getHeapDeadlineMicros() <= nowMicros) {
            timers.remove().runNow();
            runDeferredTasks();
        }
    }

    /** When {@link #runDueTasks} must run next. This can be the deadline of a cancelled timer. */
    public long getNextDeadlineMicros() {
        return Math.min(earliestBucketMicros, getHeapDeadlineMicros());
    }

    private void moveFirstBucketToHeap() {
        for (Timer timer : buckets.pollFirstEntry().getValue().timers) {
            if (timer.isScheduled()) {
                timers.add(timer);
            }
        }
        lastBucket = null;
        earliestBucketMicros =
                buckets.isEmpty() ? Long.MAX_VALUE : buckets.firstEntry().getValue().earliestMicros;
    }

    private long getHeapDeadlineMicros() {
        while (!timers.isEmpty() && !timers.element().isScheduled()) {
            timers.remove();
        }
        return timers.isEmpty() ? Long.MAX_VALUE : timers.element().deadlineMicros;
    }

    private void runDeferredTasks() {
        finishStep();
        while (!deferred.isEmpty()) {
            deferred.remove().run();
            finishStep();
        }
    }
}
