package io.rondo.cql.priority;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Predicts for which tokens one statement is expensive, because the size of its rows is unknown until it has run. Threads share it
 * without synchronization: a lost update only causes a wrong prediction.
 */
public final class CostPredictor {
    private static final int SLOT_COUNT = 1024;
    /** After this many different expensive tokens without a cheap one between them, every token is predicted to be expensive. */
    private static final int MIN_STREAK_LENGTH = 64;

    /** Hashes of the expensive tokens. Null until there is one, so a statement that is always cheap writes no shared memory. */
    private short @Nullable [] tokenHashes;

    private int streakLength;
    private int lastCostMicros;

    /** The cost of a recent expensive request if one on {@code token} is likely to be expensive, and otherwise 0. */
    public long predictNanos(long token) {
        short[] hashes = tokenHashes;
        return hashes != null && (streakLength >= MIN_STREAK_LENGTH || hashes[getSlotIndex(token)] == getHash(token))
                ? 1000L * lastCostMicros
                : 0;
    }

    /** Records the cost of a finished request, or the cost so far of an expensive one. */
    public void recordCost(long token, long costNanos) {
        short[] hashes = tokenHashes;
        if (costNanos >= Costs.MIN_EXPENSIVE_NANOS) {
            recordExpensiveToken(hashes == null ? new short[SLOT_COUNT] : hashes, token);
            lastCostMicros = Math.clamp(costNanos / 1000, lastCostMicros - lastCostMicros / 8, Integer.MAX_VALUE);
        } else if (hashes != null) {
            streakLength = 0;
            if (hashes[getSlotIndex(token)] == getHash(token)) {
                hashes[getSlotIndex(token)] = 0;
            }
        }
    }

    private void recordExpensiveToken(short[] hashes, long token) {
        if (hashes[getSlotIndex(token)] != getHash(token)) {
            hashes[getSlotIndex(token)] = getHash(token);
            streakLength = Math.min(streakLength + 1, MIN_STREAK_LENGTH);
        }
        tokenHashes = hashes;
    }

    private static int getSlotIndex(long token) {
        return (int) HashCommon.mix(token) & (SLOT_COUNT - 1);
    }

    /** Never 0, which marks an empty slot. */
    private static short getHash(long token) {
        return (short) (token | 1);
    }
}
