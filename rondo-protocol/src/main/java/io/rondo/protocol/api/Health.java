package io.rondo.protocol.api;

/** How well an engine can coordinate, compared with the other replicas of its ranges. */
public enum Health {
    /** The engine shares no range with another node. */
    UNKNOWN,
    GOOD,
    /** The other replicas find it far slower than each other, and its syncs explain that. */
    SLOW_DISK,
    /** The same, for another reason. */
    SLOW,
    /** No other replica responds. */
    ISOLATED
}
