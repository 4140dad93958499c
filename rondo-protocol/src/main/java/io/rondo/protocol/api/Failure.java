package io.rondo.protocol.api;

/** Why a request has no result. */
public enum Failure {
    /** A range of the request has no reachable majority. The request was certainly not applied. */
    UNAVAILABLE,
    /** A queue is full. The request was certainly not applied. */
    OVERLOADED,
    /** The deadline passed. A write may have been applied, or may be applied later. */
    TIMEOUT,
    /** {@link Command#getSchemaVersion} is below the schema fence. The command was certainly not applied. */
    STALE_SCHEMA
}
