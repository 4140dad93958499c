package io.rondo.client;

/** The final outcome of a write. It never changes once it has been returned. */
public enum TransactionStatus {
    /** The write took effect, exactly once. */
    APPLIED,
    /** The write was evaluated and changed nothing: a condition was false, or its arithmetic failed. */
    NOT_APPLIED,
    /** The write was not evaluated, and never will be. */
    ABORTED
}
