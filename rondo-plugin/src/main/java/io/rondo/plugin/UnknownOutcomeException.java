package io.rondo.plugin;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.DriverException;
import io.rondo.plugin.internal.Futures;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write may have been applied, or may be applied later. Executing its statement again is a new write, so call
 * {@link #getStatus} first. The cause is the driver's error for the last attempt.
 */
public final class UnknownOutcomeException extends DriverException {
    private static final long serialVersionUID = 1;

    private final UUID requestId;
    private final @Nullable String transactionId;
    private final transient Supplier<CompletionStage<TransactionStatus>> statusQuery;

    UnknownOutcomeException(
            UUID requestId,
            @Nullable String transactionId,
            Supplier<CompletionStage<TransactionStatus>> statusQuery,
            Throwable cause) {
        super(
                "The outcome of " + (transactionId == null ? "request " + requestId : "transaction " + transactionId)
                        + " is unknown; last error: " + cause.getMessage(),
                cause instanceof DriverException ? ((DriverException) cause).getExecutionInfo() : null,
                cause,
                true);
        this.requestId = requestId;
        this.transactionId = transactionId;
        this.statusQuery = statusQuery;
    }

    /** The ID that the plug-in has generated. A {@code USING REQUEST_ID} clause takes precedence over it. */
    public UUID getRequestId() {
        return requestId;
    }

    /** The argument for {@link ExactlyOnceSession#getStatus} in any process. Empty if no node was reachable to compute it. */
    public Optional<String> getTransactionId() {
        return Optional.ofNullable(transactionId);
    }

    /**
     * Returns the final status, and aborts the write if it has not run.
     *
     * @throws DriverException if no majority of the replicas answers; the call can be repeated
     */
    public TransactionStatus getStatus() {
        return Futures.awaitResult(statusQuery);
    }

    /** The asynchronous form of {@link #getStatus}. */
    public CompletionStage<TransactionStatus> getStatusAsync() {
        return statusQuery.get();
    }

    @Override
    public DriverException copy() {
        return new UnknownOutcomeException(requestId, transactionId, statusQuery, requireNonNull(getCause()));
    }
}
