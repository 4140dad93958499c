package io.rondo.server.loop;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Repeats a task on one event loop, at an interval that can change. */
public final class PeriodicTask {
    private final EventLoop loop;
    private final Runnable task;
    private long intervalMicros;
    private @Nullable Future<?> schedule;

    /** The task does not run until {@link #setInterval} is called. */
    public PeriodicTask(EventLoop loop, Runnable task) {
        this.loop = loop;
        this.task = task;
    }

    /** Thread-safe. */
    public synchronized void setInterval(long newIntervalMicros) {
        if (newIntervalMicros != intervalMicros) {
            intervalMicros = newIntervalMicros;
            if (schedule != null) {
                schedule.cancel(false);
            }
            schedule = loop.getIo().scheduleWithFixedDelay(task, intervalMicros, intervalMicros, TimeUnit.MICROSECONDS);
        }
    }
}
