package io.rondo.simulator.core;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Tasks run in the order of their times, and of their scheduling where times are equal. */
public final class EventQueue {
    /** About 100 times what a run needs. It turns a livelock that consumes no time into a violation. */
    private static final long DEFAULT_MAX_TASK_COUNT = 20_000_000;

    private record Entry(long micros, long sequence, Runnable task) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return micros != other.micros ? Long.compare(micros, other.micros) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Entry> entries = new PriorityQueue<>();
    private long nowMicros;
    private long taskCount;
    private long maxTaskCount = DEFAULT_MAX_TASK_COUNT;

    public long getNowMicros() {
        return nowMicros;
    }

    public void setMaxTaskCount(long maxTaskCount) {
        this.maxTaskCount = maxTaskCount;
    }

    public void schedule(long delayMicros, Runnable task) {
        if (++taskCount > maxTaskCount) {
            throw Invariant.PROGRESS.createViolation("the run scheduled more than %d tasks", maxTaskCount);
        }
        entries.add(new Entry(nowMicros + delayMicros, taskCount, task));
    }

    public void runFor(long durationMicros) {
        runUntil(() -> false, durationMicros);
    }

    /** Runs tasks until {@code condition} holds or {@code timeoutMicros} have passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMicros) {
        long deadlineMicros = nowMicros + timeoutMicros;
        while (!condition.getAsBoolean()) {
            if (entries.isEmpty() || entries.element().micros() > deadlineMicros) {
                nowMicros = deadlineMicros;
                return condition.getAsBoolean();
            }
            Entry entry = entries.remove();
            nowMicros = entry.micros();
            entry.task().run();
        }
        return true;
    }
}
