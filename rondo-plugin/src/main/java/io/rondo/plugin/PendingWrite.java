package io.rondo.plugin;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.CoordinatorException;
import com.datastax.oss.driver.api.core.servererrors.InvalidConfigurationInQueryException;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import com.datastax.oss.driver.internal.core.cql.Conversions;
import com.datastax.oss.driver.internal.core.specex.NoSpeculativeExecutionPolicy;
import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import io.rondo.plugin.internal.AttemptErrors;
import io.rondo.plugin.internal.RequestIds;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One execution of a write, and its result. Its attempts run one after another, with the same request ID. */
final class PendingWrite extends CompletableFuture<AsyncResultSet> {
    static final String MODE_KEY = "request-mode";
    private static final byte MODE_AUTOMATIC = 1;
    private static final byte MODE_IDENTIFY = 2;
    private static final String TRANSACTION_ID_PREFIX = "Transaction ID: ";
    private static final String NO_TRANSACTION_ID = "none";

    private static final long MIN_BACKOFF_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    private final ExactlyOnceSession session;
    private final Statement<?> statement;
    private final Duration resendTimeout;

    private volatile @Nullable CompletionStage<AsyncResultSet> attempt;
    private boolean mayHaveApplied;
    private long firstFailureNanos;
    private long backoffMillis = MIN_BACKOFF_MILLIS;

    PendingWrite(ExactlyOnceSession session, Statement<?> statement, Duration resendTimeout) {
        this.session = session;
        this.statement = statement;
        this.resendTimeout = resendTimeout;
    }

    CompletionStage<AsyncResultSet> start(RequestIdSource requestIdSource) {
        UUID requestId = requestIdSource.tryGenerateId();
        if (requestId != null) {
            sendAttempt(requestId);
            return this;
        }
        requestIdSource
                .generateIdAfterSynchronization()
                .thenAccept(this::sendAttempt)
                .exceptionally(error -> {
                    completeExceptionally(AttemptErrors.unwrap(error));
                    return null;
                });
        return this;
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        boolean isCancelled = super.cancel(mayInterruptIfRunning);
        CompletionStage<AsyncResultSet> currentAttempt = attempt;
        if (currentAttempt != null) {
            currentAttempt.toCompletableFuture().cancel(mayInterruptIfRunning);
        }
        return isCancelled;
    }

    /** Throws, as the driver does, if the statement is malformed. */
    private CompletionStage<AsyncResultSet> sendStatement(UUID requestId, byte mode) {
        return session.getDelegate()
                .executeAsync(RequestIds.attachId(statement, requestId, MODE_KEY, ByteBuffer.wrap(new byte[] {mode})));
    }

    private void sendAttempt(UUID requestId) {
        if (isDone()) {
            return;
        }
        CompletionStage<AsyncResultSet> response = sendStatement(requestId, MODE_AUTOMATIC);
        attempt = response;
        response.whenComplete((result, error) -> {
            if (error == null) {
                complete(result);
            } else if (!isDone()) {
                handleError(requestId, AttemptErrors.unwrap(error));
            }
        });
    }

    private void handleError(UUID requestId, Throwable error) {
        if (!mayHaveApplied) {
            // Another plug-in session inside this one has replaced the ID, and would do so for a resend too.
            if (error instanceof UnknownOutcomeException || !mayAnyCopyHaveApplied(error)) {
                completeExceptionally(error);
                return;
            }
            mayHaveApplied = true;
            firstFailureNanos = System.nanoTime();
        }
        Duration elapsed = Duration.ofNanos(System.nanoTime() - firstFailureNanos);
        if (AttemptErrors.isRetryable(error) && elapsed.compareTo(resendTimeout) < 0) {
            scheduleAttempt(requestId, error);
        } else {
            reportFinalError(requestId, error);
        }
    }

    /** Includes the copies that the driver's retry and speculative execution policies have sent. */
    private boolean mayAnyCopyHaveApplied(Throwable error) {
        if (AttemptErrors.mayHaveApplied(error)) {
            return true;
        }
        ExecutionInfo info = ((DriverException) error).getExecutionInfo();
        return info != null
                && (info.getSpeculativeExecutionCount() > 0
                        || info.getErrors().stream().anyMatch(entry -> AttemptErrors.mayHaveApplied(entry.getValue()))
                        // A speculative execution can start after the driver has counted them, and another node may
                        // accept it.
                        || (error instanceof CoordinatorException
                                && AttemptErrors.isRetryable(error)
                                && maySpeculate()));
    }

    private boolean maySpeculate() {
        InternalDriverContext context = (InternalDriverContext) session.getContext();
        DriverExecutionProfile profile = Conversions.resolveExecutionProfile(statement, context);
        return Conversions.resolveIdempotence(statement, profile)
                && !(context.getSpeculativeExecutionPolicy(profile.getName()) instanceof NoSpeculativeExecutionPolicy);
    }

    /** A closing session rejects or cancels the scheduled task. */
    private void scheduleAttempt(UUID requestId, Throwable lastError) {
        long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        try {
            ((InternalDriverContext) session.getContext())
                    .getNettyOptions()
                    .adminEventExecutorGroup()
                    .schedule(() -> sendAttempt(requestId), delayMillis, TimeUnit.MILLISECONDS)
                    .addListener(task -> {
                        if (!task.isSuccess()) {
                            reportFinalError(requestId, lastError);
                        }
                    });
        } catch (RejectedExecutionException e) {
            reportFinalError(requestId, lastError);
        }
    }

    private void reportFinalError(UUID requestId, Throwable lastError) {
        fetchTransactionId(requestId).whenComplete((transactionId, identificationError) -> {
            UnknownOutcomeException unknown = new UnknownOutcomeException(
                    requestId, transactionId, () -> fetchStatus(requestId, transactionId), lastError);
            if (NO_TRANSACTION_ID.equals(transactionId)) {
                completeExceptionally(lastError);
            } else if (AttemptErrors.isRetryable(lastError)) {
                completeExceptionally(unknown);
            } else {
                // An error in the request itself is the outcome once no other copy can apply.
                unknown.getStatusAsync()
                        .whenComplete((status, statusError) -> completeExceptionally(
                                statusError == null && status != TransactionStatus.APPLIED ? lastError : unknown));
            }
        });
    }

    private CompletionStage<TransactionStatus> fetchStatus(UUID requestId, @Nullable String knownTransactionId) {
        return (knownTransactionId == null ? fetchTransactionId(requestId) : completedFuture(knownTransactionId))
                .thenCompose(transactionId -> transactionId.equals(NO_TRANSACTION_ID)
                        ? completedFuture(TransactionStatus.NOT_APPLIED)
                        : session.getStatusAsync(transactionId));
    }

    /** Only a node knows the token and the effective request ID of every statement. It answers with an error message. */
    private CompletionStage<String> fetchTransactionId(UUID requestId) {
        return CompletableFutures.wrap(() -> sendStatement(requestId, MODE_IDENTIFY))
                .thenCompose(response -> response)
                .handle((result, wrappedError) -> {
                    if (wrappedError == null) {
                        throw new IllegalStateException("The node did not report a transaction ID");
                    }
                    Throwable error = AttemptErrors.unwrap(wrappedError);
                    String message = String.valueOf(error.getMessage());
                    if (error instanceof InvalidConfigurationInQueryException
                            && message.startsWith(TRANSACTION_ID_PREFIX)) {
                        return message.substring(TRANSACTION_ID_PREFIX.length());
                    }
                    throw new CompletionException(error);
                });
    }
}
