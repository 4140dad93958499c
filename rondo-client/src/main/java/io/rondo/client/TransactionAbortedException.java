package io.rondo.client;

/** The write was not applied and never will be. To try again, create a new {@link Write}. */
public final class TransactionAbortedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TransactionAbortedException(TransactionId id, Throwable cause) {
        super("Transaction " + id + " was aborted; last error: " + cause.getMessage(), cause);
    }
}
