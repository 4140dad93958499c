package io.rondo.cql;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs tasks off the event loops, at once or after a delay. It rejects none. Thread-safe. */
public interface TaskScheduler extends Executor {
    /** An executor that passes each task to this one after {@code delayMicros}. */
    Executor withDelay(long delayMicros);

    /** Returns {@code future}, which fails with a {@link TimeoutException} unless it completes within {@code timeoutMicros}. */
    default <T> CompletableFuture<T> withTimeout(CompletableFuture<T> future, long timeoutMicros) {
        withDelay(timeoutMicros).execute(() -> future.completeExceptionally(new TimeoutException()));
        return future;
    }

    /** Runs tasks on {@code executor}, and measures delays in real time. */
    static TaskScheduler of(Executor executor) {
        return new TaskScheduler() {
            @Override
            public void execute(Runnable task) {
                executor.execute(task);
            }

            @Override
            public Executor withDelay(long delayMicros) {
                return CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, executor);
            }
        };
    }
}
