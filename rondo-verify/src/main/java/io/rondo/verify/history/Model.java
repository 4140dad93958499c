package io.rondo.verify.history;

/**
 * The meaning of a request's keys and values, which selects its checker. Where a value is a version, it is the ID of
 * the request that wrote it, or {@link Request#ABSENT}.
 */
public enum Model {
    /** One row per request, overwritten by plain and conditional writes. Values are versions. */
    REGISTER,
    /** Rows that are inserted once and deleted at most once. Values are versions. */
    DELETION,
    /** Rows that are inserted once, with a time to live. Values are versions. */
    EXPIRY,
    /** Rows in several partitions. Values are versions, and every write expects the version that it replaces. */
    TRANSACTION,
    /**
     * Amounts under keys of the form {@code asset@holder}. A write gives differences, and fails its condition exactly
     * when an amount would become negative. A read that expects a value for an asset covers all its holders.
     */
    BALANCE
}
