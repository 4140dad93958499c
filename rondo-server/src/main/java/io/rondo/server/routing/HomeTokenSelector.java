package io.rondo.server.routing;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Finds the hottest token of a multi-token command, whose event loop can batch it with others. Frequencies come from
 * a decaying sketch that all loops share without synchronization: a lost update only blurs an estimate.
 */
public final class HomeTokenSelector {
    private static final int COUNTER_COUNT = 1 << 14;
    private static final int DECAY_INTERVAL = COUNTER_COUNT / 4;

    /** Below this count a token is not worth leaving the first one, to whose replica the driver has routed. */
    private static final int MIN_HOT_COUNT = 8;

    private final int[] counters = new int[COUNTER_COUNT];
    private int commandsSinceDecay;

    public long selectToken(long[] tokens) {
        int homeIndex = 0;
        int thresholdCount = Math.max(MIN_HOT_COUNT, 2 * increment(tokens[0]));
        for (int index = 1; index < tokens.length; index++) {
            int count = increment(tokens[index]);
            if (count > thresholdCount) {
                homeIndex = index;
                thresholdCount = 2 * count;
            }
        }
        if (++commandsSinceDecay >= DECAY_INTERVAL) {
            commandsSinceDecay = 0;
            Arrays.setAll(counters, index -> counters[index] / 2);
        }
        return tokens[homeIndex];
    }

    private int increment(long token) {
        return ++counters[(int) HashCommon.mix(token) & (COUNTER_COUNT - 1)];
    }
}
