package io.rondo.protocol.catchup;

/** How long an engine's clients wait for its processor. The delays are those of the default settings. */
enum Load {
    NORMAL,
    /** Timers are late by 2 ms on average. */
    BUSY,
    /** Timers are late by 10 ms on average. */
    SATURATED;

    private static final int BUSY_SLOWDOWN = 4;
    /** A compared byte is only read. A copied one is also sent, written and compacted. */
    private static final int COMPARED_PER_COPIED_BYTE = 8;

    /** The bytes with which a chunk counts toward the streaming rate under this load. */
    long getCost(long copiedBytes, long comparedBytes) {
        return Math.max(copiedBytes, comparedBytes / COMPARED_PER_COPIED_BYTE) * (this == NORMAL ? 1 : BUSY_SLOWDOWN);
    }
}
