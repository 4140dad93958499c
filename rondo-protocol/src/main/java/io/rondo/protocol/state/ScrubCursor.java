package io.rondo.protocol.state;

import io.rondo.protocol.row.Keys;

/**
 * The position of an engine's scrub, which visits its ranges in key order.
 *
 * @param lastPassEndMicros the cluster time at which the last pass ended, or 0
 */
public record ScrubCursor(byte[] nextKey, long lastPassEndMicros) {
    public static ScrubCursor createAtStart(long lastPassEndMicros) {
        return new ScrubCursor(Keys.getTokenStart(Long.MIN_VALUE), lastPassEndMicros);
    }

    /** The part of the token ring behind the cursor, from 0 to 1. */
    public double getProgress() {
        return 0.5 + Math.scalb((double) Keys.getToken(nextKey), -Long.SIZE);
    }
}
