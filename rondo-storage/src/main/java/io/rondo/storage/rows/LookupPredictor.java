package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;

/**
 * Predicts whether the Bloom filters can answer a lookup, in which case the event loop does it and saves two thread
 * hops. That mostly succeeds for absent keys, and is wasted for stored ones. The first byte after the token tells the
 * kinds of keys apart.
 */
final class LookupPredictor {
    private static final int MAX_SCORE = 32;
    /** A success saves about as much time as this many failures cost. */
    private static final int SUCCESS_WEIGHT = 2;

    private static final int PROBE_INTERVAL = 32;

    private final int[] scores = new int[1 << Byte.SIZE];
    private int skipCount;

    boolean shouldAttempt(byte[] key) {
        return scores[getKind(key)] >= 0 || ++skipCount % PROBE_INTERVAL == 0;
    }

    void recordAttempt(byte[] key, boolean hasSucceeded) {
        int kind = getKind(key);
        scores[kind] = Math.clamp(scores[kind] + (hasSucceeded ? SUCCESS_WEIGHT : -1L), -SUCCESS_WEIGHT, MAX_SCORE);
    }

    private static int getKind(byte[] key) {
        return key.length > Keys.TOKEN_LENGTH ? Byte.toUnsignedInt(key[Keys.TOKEN_LENGTH]) : 0;
    }
}
