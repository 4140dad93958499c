package io.rondo.verify;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Concurrent work whose failure must end the run instead of passing unnoticed. */
public final class Tasks {
    @FunctionalInterface
    public interface Task {
        void run() throws IOException, InterruptedException;
    }

    private Tasks() {}

    public static Future<?> submitTask(ExecutorService executor, Task task) {
        return executor.submit(() -> {
            task.run();
            return Boolean.TRUE;
        });
    }

    /** Waits for one of {@code permits}, which {@code task} holds while it runs. */
    public static Future<?> submitWithPermit(ExecutorService executor, Semaphore permits, Task task)
            throws InterruptedException {
        permits.acquire();
        return submitTask(executor, () -> {
            try {
                task.run();
            } finally {
                permits.release();
            }
        });
    }

    public static void awaitAll(List<Future<?>> tasks) throws IOException, InterruptedException {
        for (Future<?> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof IOException cause) {
                    throw cause;
                }
                throw new IllegalStateException("a task of the verification failed", e);
            }
        }
    }
}
