package io.rondo.workload.load;

import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import io.rondo.client.Errors;
import io.rondo.client.TransactionAbortedException;
import io.rondo.client.UnknownOutcomeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs a fixed number of idempotent operations as fast as the cluster takes them, repeating those that fail. */
final class BulkRun {
    private static final int CONCURRENCY = 256;
    private static final long MIN_RETRY_DELAY_MILLIS = 200;
    /** The clients of all generators gather on the slowest replicas, so their retries must leave those some capacity. */
    private static final long MAX_RETRY_DELAY_MILLIS = 8000;
    /**
     * The run fails when no operation has succeeded for this long. It exceeds the driver's longest reconnection delay, so
     * that a restarted cluster is found again.
     */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

    private final String step;
    private final int count;
    private final BenchListener listener;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger completedCount = new AtomicInteger();
    private final AtomicInteger runningClientCount = new AtomicInteger();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private volatile long lastSuccessNanos = System.nanoTime();

    BulkRun(String step, int count, BenchListener listener) {
        this.step = step;
        this.count = count;
        this.listener = listener;
    }

    void run(List<Connection> connections, Function<Connection, IntFunction<@Nullable Operation>> factory) {
        List<Client> clients = new ArrayList<>();
        for (Connection connection : connections) {
            IntFunction<@Nullable Operation> operations = factory.apply(connection);
            for (int index = 0; index < Math.ceilDiv(CONCURRENCY, connections.size()); index++) {
                clients.add(new Client(connection, operations));
            }
        }
        runningClientCount.set(clients.size());
        clients.forEach(client -> client.schedule(client::sendNextIndex, 0));
        while (!CompletableFutures.getUninterruptibly(
                completion.copy().completeOnTimeout(false, 1, TimeUnit.SECONDS))) {
            listener.onProgress(step, completedCount.get(), count);
        }
    }

    /** Has one request in flight, and runs on the event loop of its connection. */
    private final class Client {
        private final Connection connection;
        private final IntFunction<@Nullable Operation> operations;

        Client(Connection connection, IntFunction<@Nullable Operation> operations) {
            this.connection = connection;
            this.operations = operations;
        }

        void sendNextIndex() {
            for (int index = nextIndex.getAndIncrement(); index < count; index = nextIndex.getAndIncrement()) {
                Operation operation = operations.apply(index);
                if (operation != null) {
                    send(operation, MIN_RETRY_DELAY_MILLIS);
                    return;
                }
                completedCount.incrementAndGet();
            }
            if (runningClientCount.decrementAndGet() == 0) {
                completion.complete(true);
            }
        }

        private void send(Operation operation, long retryDelayMillis) {
            connection.send(operation).whenComplete((response, error) -> {
                if (error == null) {
                    schedule(() -> handleResponse(operation, response), 0);
                } else {
                    handleError(operation, retryDelayMillis, Errors.unwrap(error));
                }
            });
        }

        private void handleResponse(Operation operation, Response response) {
            lastSuccessNanos = System.nanoTime();
            Operation followUp = operation.responseHandler().apply(response);
            if (followUp == null) {
                completedCount.incrementAndGet();
                sendNextIndex();
            } else {
                send(followUp, MIN_RETRY_DELAY_MILLIS);
            }
        }

        private void handleError(Operation operation, long retryDelayMillis, Throwable error) {
            operation.errorHandler().handleError(Errors.mayHaveApplied(error));
            boolean isTransient = Errors.isRetryable(error)
                    || error instanceof UnknownOutcomeException
                    || error instanceof TransactionAbortedException;
            if (isTransient && System.nanoTime() - lastSuccessNanos < RETRY_TIMEOUT.toNanos()) {
                schedule(
                        () -> send(operation, Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS)),
                        ThreadLocalRandom.current().nextLong(retryDelayMillis / 2, retryDelayMillis));
            } else {
                completion.completeExceptionally(
                        new IllegalStateException("Step '" + step + "' failed: " + error.getMessage(), error));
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
            var _ = connection.getEventLoop().schedule(guardedAction, delayMillis, TimeUnit.MILLISECONDS);
        }
    }
}
