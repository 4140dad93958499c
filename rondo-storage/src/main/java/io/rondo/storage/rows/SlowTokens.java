package io.rondo.storage.rows;

import it.unimi.dsi.fastutil.HashCommon;

/** The tokens whose last reads from the files were all slow, such as a queue with a long run of deleted rows. */
final class SlowTokens {
    private static final int SLOT_COUNT = 64;
    private static final long SLOW_READ_NANOS = 2_000_000;

    /** Fewer may be misses of the page cache, or a preempted thread. */
    private static final int MIN_SLOW_READ_COUNT = 4;

    private final long[] tokens = new long[SLOT_COUNT];
    private final int[] slowReadCounts = new int[SLOT_COUNT];

    void recordRead(long token, long durationNanos) {
        int index = getSlotIndex(token);
        if (durationNanos >= SLOW_READ_NANOS) {
            slowReadCounts[index] =
                    tokens[index] == token ? Math.min(slowReadCounts[index] + 1, MIN_SLOW_READ_COUNT) : 1;
            tokens[index] = token;
        } else if (tokens[index] == token) {
            slowReadCounts[index] = 0;
        }
    }

    boolean contains(long token) {
        int index = getSlotIndex(token);
        return tokens[index] == token && slowReadCounts[index] == MIN_SLOW_READ_COUNT;
    }

    private static int getSlotIndex(long token) {
        return (int) HashCommon.mix(token) & (SLOT_COUNT - 1);
    }
}
