package io.rondo.workload.load;

import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import io.rondo.client.Errors;
import io.rondo.client.TransactionAbortedException;
import io.rondo.client.UnknownOutcomeException;
import io.rondo.plugin.internal.AttemptErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fixed number of idempotent operations as fast as the cluster takes them. Those that fail are repeated after all
 * others, so that an unavailable range does not occupy every client.
 */
final class BulkRun {
    private static final int CONCURRENCY = 256;
    private static final long MIN_RETRY_DELAY_MILLIS = 200;
    /** The retries of all generators go to the slowest replicas, and must leave those some capacity. */
    private static final long MAX_RETRY_DELAY_MILLIS = 8000;
    /**
     * The run fails when no operation has succeeded for this long. It exceeds the driver's longest reconnection delay, so
     * that a restarted cluster is found again.
     */
    static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

    /** A connection, and its operation for each index, or null to skip that index. */
    record Source(Worker.Transport transport, IntFunction<@Nullable Operation> operations) {}

    private final String step;
    private final int count;
    private final Duration retryTimeout;
    private final BenchListener listener;
    private final Queue<Operation> failedOperations = new ConcurrentLinkedQueue<>();
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger completedCount = new AtomicInteger();
    private final AtomicInteger runningClientCount = new AtomicInteger();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private volatile @Nullable Throwable failure;
    private volatile long lastSuccessNanos = System.nanoTime();

    BulkRun(String step, int count, Duration retryTimeout, BenchListener listener) {
        this.step = step;
        this.count = count;
        this.retryTimeout = retryTimeout;
        this.listener = listener;
    }

    /** Throws {@link IncompleteStepException} after a permanent error, or when nothing has succeeded for the timeout. */
    void run(List<Source> sources) {
        List<Client> clients = new ArrayList<>();
        for (Source source : sources) {
            for (int index = 0; index < Math.ceilDiv(CONCURRENCY, sources.size()); index++) {
                clients.add(new Client(source));
            }
        }
        runningClientCount.set(clients.size());
        clients.forEach(client -> client.schedule(client::sendNext, 0));
        while (!CompletableFutures.getUninterruptibly(
                completion.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS))) {
            listener.onProgress(step, completedCount.get(), count);
        }
        if (failure != null) {
            throw new IncompleteStepException(step, count - completedCount.get(), failure);
        }
    }

    /** Has one request in flight, and runs on the event loop of its connection. */
    private final class Client {
        private final Source source;
        private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

        Client(Source source) {
            this.source = source;
        }

        /** After a failure this sends nothing, but still counts the skipped indexes as completed. */
        void sendNext() {
            for (int index = nextIndex.getAndIncrement(); index < count; index = nextIndex.getAndIncrement()) {
                Operation operation = source.operations().apply(index);
                if (operation == null) {
                    completedCount.incrementAndGet();
                } else if (failure == null) {
                    send(operation);
                    return;
                }
            }
            Operation repetition = failure == null ? failedOperations.poll() : null;
            if (repetition != null) {
                send(repetition);
            } else if (runningClientCount.decrementAndGet() == 0) {
                completion.complete(true);
            }
        }

        private void send(Operation operation) {
            source.transport()
                    .sender()
                    .apply(operation)
                    .whenComplete((response, error) -> schedule(
                            error == null
                                    ? () -> handleResponse(operation, response)
                                    : () -> handleError(operation, AttemptErrors.unwrap(error)),
                            0));
        }

        private void handleResponse(Operation operation, Response response) {
            lastSuccessNanos = System.nanoTime();
            retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
            Operation followUp = operation.responseHandler().apply(response);
            if (followUp == null) {
                completedCount.incrementAndGet();
                sendNext();
            } else {
                send(followUp);
            }
        }

        private void handleError(Operation operation, Throwable error) {
            operation.errorHandler().handleError(Errors.mayHaveApplied(error));
            boolean isTransient = AttemptErrors.isRetryable(error)
                    || error instanceof UnknownOutcomeException
                    || error instanceof TransactionAbortedException;
            if (failure == null && isTransient && System.nanoTime() - lastSuccessNanos < retryTimeout.toNanos()) {
                failedOperations.add(operation);
                schedule(this::sendNext, ThreadLocalRandom.current().nextLong(retryDelayMillis / 2, retryDelayMillis));
                retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
            } else {
                failure = error;
                sendNext();
            }
        }

        void schedule(Runnable action, long delayMillis) {
            Runnable guardedAction = () -> {
                try {
                    if (!completion.isDone()) {
                        action.run();
                    }
                } catch (RuntimeException e) {
                    completion.completeExceptionally(e);
                }
            };
            Executor eventLoop = source.transport().eventLoop();
            Executor executor = delayMillis == 0
                    ? eventLoop
                    : CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, eventLoop);
            executor.execute(guardedAction);
        }
    }
}
