package io.rondo.storage;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A thread that sleeps until it has work. Requests that arrive while it works are merged, and cost no system call. */
final class Worker {
    private final Thread thread;
    private final AtomicBoolean hasRequest = new AtomicBoolean();
    private volatile boolean isWaiting;
    private volatile boolean isStopped;

    /** Creates a thread that, once started, calls {@code step} repeatedly. The step waits for requests itself. */
    Worker(Thread.Builder threadBuilder, Consumer<Worker> step) {
        thread = threadBuilder.unstarted(() -> {
            while (!isStopped) {
                step.accept(this);
            }
        });
    }

    void start() {
        thread.start();
    }

    void requestWork() {
        if (!hasRequest.get() && hasRequest.compareAndSet(false, true) && isWaiting) {
            LockSupport.unpark(thread);
        }
    }

    /** Consumes a request, and returns whether one arrived before the worker was stopped. */
    boolean waitForRequest() {
        return waitForRequest(Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Consumes a request, and returns whether one arrived within {@code timeout} and before the worker was stopped. */
    boolean waitForRequest(Duration timeout) {
        long startNanos = System.nanoTime();
        isWaiting = true;
        for (long remainingNanos = timeout.toNanos();
                remainingNanos > 0 && !hasRequest.get() && !isStopped;
                remainingNanos = timeout.toNanos() - (System.nanoTime() - startNanos)) {
            LockSupport.parkNanos(remainingNanos);
        }
        isWaiting = false;
        return hasRequest.getAndSet(false);
    }

    /** Waits for the current step to end. It does not interrupt, because that would close the step's file channels. */
    void stop() throws InterruptedException {
        isStopped = true;
        LockSupport.unpark(thread);
        thread.join();
    }
}
