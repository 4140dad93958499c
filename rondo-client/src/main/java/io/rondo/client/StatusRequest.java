package io.rondo.client;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.CoordinatorException;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import io.netty.util.Timeout;
import io.netty.util.TimerTask;
import io.rondo.plugin.internal.AttemptErrors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Queries the status of a write at its replicas. Silence and refusals may be overload, so the query has no deadline. It fails
 * only on evidence of a lost majority. See journal/client-hedging.md.
 */
final class StatusRequest implements TimerTask {
    /** Each query is a transaction, so the repeated queries of thousands of timed-out writes would sustain an overload. */
    static final int MAX_CONCURRENT_RETRY_COUNT = 16;

    private static final String QUERY = "SELECT status FROM system.transactions WHERE id = ?";

    /** A node can hold a request for 1.5 s before it responds. */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(3);

    /** Enough for each replica to have been asked, since a single one may be cut off. */
    private static final int MAX_CONSECUTIVE_UNAVAILABLE_COUNT = 8;

    private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final long startNanos = System.nanoTime();
    private final HedgedRequest.Context context;
    private final Semaphore retryPermits;
    private final Duration timeout;
    private final SimpleStatement statement;
    private final AtomicInteger unavailableCount = new AtomicInteger();
    private final CompletableFuture<TransactionStatus> result = new CompletableFuture<>();

    StatusRequest(HedgedRequest.Context context, Semaphore retryPermits, TransactionId id) {
        this.context = context;
        this.retryPermits = retryPermits;
        this.timeout = context.timeout().compareTo(MIN_TIMEOUT) > 0 ? context.timeout() : MIN_TIMEOUT;
        this.statement =
                SimpleStatement.newInstance(QUERY, id.toString()).setRoutingToken(new Murmur3Token(id.token()));
    }

    CompletionStage<TransactionStatus> start() {
        sendQuery(() -> {});
        return result;
    }

    @Override
    public void run(Timeout expired) {
        if (retryPermits.tryAcquire()) {
            sendQuery(retryPermits::release);
        } else if (isMajorityLost()) {
            sendQuery(() -> {}); // This query is the last.
        } else {
            scheduleQuery();
        }
    }

    /** Fails the request, because the timer has stopped. */
    void abandon() {
        result.completeExceptionally(new IllegalStateException("The client was closed during a status query"));
    }

    /** The backoff grows with the age of the request, so that status queries do not sustain an overload. */
    private void scheduleQuery() {
        long maxDelayNanos = Math.min(System.nanoTime() - startNanos, MAX_BACKOFF_NANOS);
        try {
            context.timer().newTimeout(this, ThreadLocalRandom.current().nextLong(maxDelayNanos), TimeUnit.NANOSECONDS);
        } catch (IllegalStateException e) {
            abandon();
        }
    }

    private void sendQuery(Runnable onFinished) {
        CompletionStage<AsyncResultSet> response =
                new HedgedRequest(context, statement, timeout, this::countError).start();
        response.thenApply(StatusRequest::readStatus).whenComplete((status, error) -> {
            onFinished.run();
            if (error == null) {
                result.complete(status);
            } else if (AttemptErrors.isRetryable(AttemptErrors.unwrap(error)) && !isMajorityLost()) {
                scheduleQuery();
            } else {
                result.completeExceptionally(error);
            }
        });
    }

    private static TransactionStatus readStatus(AsyncResultSet rows) {
        return TransactionStatus.valueOf(
                requireNonNull(requireNonNull(rows.one()).getString(0)));
    }

    private void countError(Throwable error) {
        Throwable cause = Errors.getNodeError(error);
        if (Errors.reportsLostMajority(cause)) {
            unavailableCount.incrementAndGet();
        } else if (cause instanceof CoordinatorException) {
            unavailableCount.set(0);
        }
    }

    /** Any range counts, because a transaction that is stuck there blocks its other tokens, whose requests get {@code Overloaded}. */
    private boolean isMajorityLost() {
        return unavailableCount.get() >= MAX_CONSECUTIVE_UNAVAILABLE_COUNT
                || Coordinators.hasRangeWithoutMajority(context.session());
    }
}
