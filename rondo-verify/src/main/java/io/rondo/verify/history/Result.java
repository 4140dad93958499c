package io.rondo.verify.history;

/** The answer to one attempt. */
public enum Result {
    /** A read returned rows. */
    READ,
    APPLIED,
    /** The condition failed. */
    NOT_APPLIED,
    /** The request ID is marked as never to apply. */
    ABORTED,
    /** The driver had no connection, so no node saw the attempt. */
    NOT_SENT,
    /** {@code Unavailable} or {@code Overloaded}: the attempt was certainly not applied. */
    REFUSED,
    /** Any other definite error. No request of the workloads justifies one. */
    REJECTED,
    /** A timeout or a closed connection: the attempt may apply at any later time. */
    UNKNOWN,
    /** The answer has the wrong shape, or holds a row that no write produced. */
    MALFORMED;

    /** Whether the result settles the request. */
    public boolean isFinal() {
        return this == READ || this == APPLIED || this == NOT_APPLIED || this == ABORTED;
    }

    public boolean isDefiniteError() {
        return this == NOT_SENT || this == REFUSED || this == REJECTED;
    }
}
