package io.rondo.plugin;

/** The answer to a status query, which is final. */
public enum TransactionStatus {
    /** The write was applied once. */
    APPLIED,
    /** The write ran without an effect, because of a false condition or an error in its evaluation. */
    NOT_APPLIED,
    /** The write has not run, and the status query has ensured that it never will. */
    ABORTED
}
