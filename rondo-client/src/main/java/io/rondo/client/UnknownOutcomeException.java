package io.rondo.client;

/**
 * The write may have been applied, and its status cannot be read without a majority. Send the same {@link Write}
 * again or call {@link RondoClient#getStatus} once a majority of the replicas is reachable.
 */
public final class UnknownOutcomeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownOutcomeException(TransactionId id, Throwable cause) {
        super("The outcome of transaction " + id + " is unknown; last error: " + cause.getMessage(), cause);
    }
}
