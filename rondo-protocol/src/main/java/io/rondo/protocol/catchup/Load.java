package io.rondo.protocol.catchup;

/** How long an engine's clients wait for its processor. The delays are those of the default settings. */
enum Load {
    NORMAL,
    /** Timers are late by 2 ms on average. */
    BUSY,
    /** Timers are late by 10 ms on average. */
    SATURATED
}
