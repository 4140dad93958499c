package io.rondo.server.routing;

import java.util.function.LongSupplier;

/** Skips scrub intervals while an event loop is short of processor time, which the chunks would take from requests on every replica. */
final class ScrubPacer {
    /** The scrub keeps a tenth of its rate under any load. */
    static final int MAX_SKIPPED_INTERVAL_COUNT = 9;

    private static final int MAX_STALL_PERCENT = 20;

    private final LongSupplier stallNanos;
    private long lastStallNanos;
    private long lastChunkNanos;
    private int skippedIntervalCount;

    /** @param stallNanos the total duration of the loop's long iterations */
    ScrubPacer(LongSupplier stallNanos, long nowNanos) {
        this.stallNanos = stallNanos;
        this.lastStallNanos = stallNanos.getAsLong();
        this.lastChunkNanos = nowNanos;
    }

    /** Call once per interval. Returns whether a chunk should start, judged by the stalls since the last one. */
    boolean tryStartChunk(long nowNanos) {
        long currentStallNanos = stallNanos.getAsLong();
        if (100 * (currentStallNanos - lastStallNanos) > MAX_STALL_PERCENT * (nowNanos - lastChunkNanos)
                && skippedIntervalCount < MAX_SKIPPED_INTERVAL_COUNT) {
            skippedIntervalCount++;
            return false;
        }
        skippedIntervalCount = 0;
        lastStallNanos = currentStallNanos;
        lastChunkNanos = nowNanos;
        return true;
    }
}
