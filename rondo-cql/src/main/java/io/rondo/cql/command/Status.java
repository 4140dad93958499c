package io.rondo.cql.command;

/** The final state of a request. Its ordinal is stored. */
public enum Status {
    APPLIED,
    /** A condition failed, or the evaluation ended in an error. */
    NOT_APPLIED,
    /** The request never touched the token, and never will. */
    ABORTED,
    /** A recovery with data loss dropped the request, perhaps after its result was sent. Clients get an error for it. */
    UNKNOWN
}
