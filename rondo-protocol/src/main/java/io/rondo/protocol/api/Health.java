package io.rondo.protocol.api;

/** How well an engine can coordinate, compared with the other replicas of its ranges. */
public enum Health {
    /** The engine shares no range with another node. */
    UNKNOWN,
    GOOD,
    /** Its syncs take far longer than those of a majority. */
    SLOW_DISK,
    /** Its disk has no space for the transactions that a majority still stores. */
    FULL_DISK,
    /** Its round trips take far longer than those of a majority, because of its network or its processor. */
    SLOW,
    /** No other replica responds. */
    ISOLATED,
    /** It has not run for a while. Only the host finds that. */
    PAUSED
}
