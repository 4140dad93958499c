package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import io.rondo.client.Errors;
import io.rondo.plugin.internal.AttemptErrors;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends one connection's share of the load. All of its state but the wake-up fields belongs to one event loop. */
final class Worker {
    /**
     * How early an open-loop request may be sent. It covers the time to wake the pacer and then the event loop, which
     * would otherwise be counted as server latency. An early request is timed from when it was sent.
     */
    static final long SEND_AHEAD_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    /** How long after the end an open loop keeps sending requests that were due before it. */
    private static final long BACKLOG_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final OperationType UNSENT = OperationType.read("unsent");

    /** The single thread that runs a worker, and the function that sends its requests. */
    record Transport(Executor eventLoop, Function<Operation, CompletionStage<Response>> sender) {}

    private final Transport transport;
    private final Supplier<Operation> source;
    private final Schedule schedule;
    private final Measurements measurements;
    private final BenchListener listener;
    private final int concurrency;
    private final double meanIntervalNanos;
    private final SplittableRandom random = new SplittableRandom();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private final AtomicBoolean wakeUpPending = new AtomicBoolean();

    private volatile long nextDueNanos;
    private int inFlightCount;
    private boolean exhausted;

    /** {@code ratePerSecond} is 0 for a closed loop. */
    Worker(
            Transport transport,
            Supplier<Operation> source,
            Schedule schedule,
            Measurements measurements,
            BenchListener listener,
            int concurrency,
            double ratePerSecond) {
        this.transport = transport;
        this.source = source;
        this.schedule = schedule;
        this.measurements = measurements;
        this.listener = listener;
        this.concurrency = concurrency;
        this.meanIntervalNanos = ratePerSecond > 0 ? 1e9 / ratePerSecond : 0;
        this.nextDueNanos = drawNextDueNanos(schedule.startNanos());
    }

    /** Completes with true when the last request has been answered. */
    CompletableFuture<Boolean> getCompletion() {
        return completion;
    }

    long getNextDueNanos() {
        return nextDueNanos;
    }

    /** Makes the event loop send what is due. Thread-safe. */
    void wakeUp() {
        if (wakeUpPending.compareAndSet(false, true)) {
            runOnEventLoop(() -> {
                wakeUpPending.set(false);
                sendDueOperations(System.nanoTime());
            });
        }
    }

    private void sendDueOperations(long nowNanos) {
        boolean isOpenLoop = meanIntervalNanos > 0;
        if (isOpenLoop && nowNanos >= schedule.endNanos() + BACKLOG_GRACE_NANOS) {
            dropBacklog(nowNanos);
        }
        while (!exhausted && inFlightCount < concurrency) {
            long dueNanos = isOpenLoop ? nextDueNanos : nowNanos;
            if (dueNanos >= schedule.endNanos()) {
                exhausted = true;
                nextDueNanos = Long.MAX_VALUE;
                break;
            }
            if (dueNanos > nowNanos + SEND_AHEAD_NANOS) {
                return;
            }
            Operation operation = source.get();
            long sendNanos = System.nanoTime();
            if (isOpenLoop) {
                measurements.recordSendLag(dueNanos, sendNanos);
                nextDueNanos = drawNextDueNanos(dueNanos);
            }
            send(operation, Math.min(dueNanos, sendNanos));
        }
        if (exhausted && inFlightCount == 0) {
            completion.complete(true);
        }
    }

    /** Counts the requests that the cluster was too slow to take as errors, so that they stay in the percentiles. */
    private void dropBacklog(long nowNanos) {
        long dueNanos = nextDueNanos;
        for (; dueNanos < schedule.endNanos(); dueNanos = drawNextDueNanos(dueNanos)) {
            measurements.recordError(UNSENT, dueNanos, nowNanos, "Unsent");
        }
        nextDueNanos = dueNanos;
    }

    private void send(Operation operation, long dueNanos) {
        inFlightCount++;
        // The handler is queued even when it is already on the event loop: a request that fails at once must not
        // recurse, and responses that arrive together are then followed by one flush.
        transport.sender().apply(operation).whenComplete((response, error) -> {
            long completionNanos = System.nanoTime();
            runOnEventLoop(() -> {
                inFlightCount--;
                if (error == null) {
                    handleResponse(operation, dueNanos, completionNanos, response);
                } else {
                    handleError(operation, dueNanos, completionNanos, AttemptErrors.unwrap(error));
                }
                sendDueOperations(System.nanoTime());
            });
        });
    }

    private void handleResponse(Operation operation, long dueNanos, long completionNanos, Response response) {
        measurements.recordSuccess(operation.type(), dueNanos, completionNanos, response.applied());
        listener.onRequest(operation, dueNanos, completionNanos, null);
        Operation followUp = operation.responseHandler().apply(response);
        if (followUp != null) {
            send(followUp, completionNanos);
        }
    }

    private void handleError(Operation operation, long dueNanos, long completionNanos, Throwable error) {
        String kind = getErrorKind(error);
        measurements.recordError(operation.type(), dueNanos, completionNanos, kind);
        listener.onRequest(operation, dueNanos, completionNanos, kind);
        operation.errorHandler().handleError(Errors.mayHaveApplied(error));
    }

    private void runOnEventLoop(Runnable action) {
        transport.eventLoop().execute(() -> {
            try {
                action.run();
            } catch (RuntimeException e) {
                exhausted = true;
                completion.completeExceptionally(e);
            }
        });
    }

    private long drawNextDueNanos(long dueNanos) {
        return dueNanos + Math.round(random.nextExponential() * meanIntervalNanos / schedule.getRateShare(dueNanos));
    }

    /** Names the error, or the last node's error if the driver tried several nodes. */
    private static String getErrorKind(Throwable error) {
        Throwable cause = error instanceof AllNodesFailedException failure
                ? failure.getAllErrors().values().stream().flatMap(List::stream).reduce(error, (_, last) -> last)
                : error;
        return cause.getClass().getSimpleName().replace("Exception", "");
    }
}
