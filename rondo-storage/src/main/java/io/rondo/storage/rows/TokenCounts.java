package io.rondo.storage.rows;

import it.unimi.dsi.fastutil.HashCommon;

/** Saturating counts for recently used tokens. A token loses its count when another one takes its slot. */
final class TokenCounts {
    private final long[] tokens;
    private final int[] counts;
    private final int maxCount;

    /** {@code slotCount} is a power of two. */
    TokenCounts(int slotCount, int maxCount) {
        this.maxCount = maxCount;
        tokens = new long[slotCount];
        counts = new int[slotCount];
    }

    void increment(long token) {
        int index = getSlotIndex(token);
        counts[index] = tokens[index] == token ? Math.min(counts[index] + 1, maxCount) : 1;
        tokens[index] = token;
    }

    void reset(long token) {
        int index = getSlotIndex(token);
        if (tokens[index] == token) {
            counts[index] = 0;
        }
    }

    boolean isSaturated(long token) {
        int index = getSlotIndex(token);
        return tokens[index] == token && counts[index] == maxCount;
    }

    private int getSlotIndex(long token) {
        return (int) HashCommon.mix(token) & (tokens.length - 1);
    }
}
