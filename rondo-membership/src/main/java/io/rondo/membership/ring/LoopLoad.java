package io.rondo.membership.ring;

import io.rondo.protocol.ring.Ranges;
import java.util.stream.IntStream;

/**
 * How evenly the ranges of one node spread over its event loops. The cluster state has no loop counts, so the cost covers the common
 * ones: it is the sum of the squares of each loop's ranges beyond its share. Consecutive ranges cost nothing.
 */
final class LoopLoad {
    private static final int[] LOOP_COUNTS = {4, 6, 7, 8, 10, 12, 14, 16, 24, 32};

    /** A loop may exceed the mean by this factor, so that no long run is cut for a small gain. */
    private static final double TOLERATED_RATIO = 1.1;

    /** The ranges beyond its share of each loop, for all loop counts in turn. */
    private final int[] excessCounts;

    private int rangeCount;

    /** Creates a load without ranges, with the shares for {@code expectedRangeCount}. */
    LoopLoad(int expectedRangeCount) {
        excessCounts = IntStream.of(LOOP_COUNTS)
                .flatMap(loopCount ->
                        IntStream.range(0, loopCount).map(_ -> -computeShare(expectedRangeCount, loopCount)))
                .toArray();
    }

    private static int computeShare(int rangeCount, int loopCount) {
        return Math.max(Math.ceilDiv(rangeCount, loopCount), (int) (TOLERATED_RATIO * rangeCount / loopCount));
    }

    /** Identifies the loop of {@code range} for each loop count. */
    static int[] findLoops(int range) {
        int[] loops = new int[LOOP_COUNTS.length];
        for (int index = 0, offset = 0; index < loops.length; offset += LOOP_COUNTS[index++]) {
            loops[index] = offset + Ranges.getLoopIndex(range, LOOP_COUNTS[index]);
        }
        return loops;
    }

    int getRangeCount() {
        return rangeCount;
    }

    boolean hasExcess(int[] loops) {
        return IntStream.of(loops).anyMatch(loop -> excessCounts[loop] > 0);
    }

    /** Returns the change of the cost. */
    int addRange(int[] loops) {
        rangeCount++;
        int change = 0;
        for (int loop : loops) {
            change += Math.max(0, 2 * excessCounts[loop]++ + 1);
        }
        return change;
    }

    /** Returns the change of the cost. */
    int removeRange(int[] loops) {
        rangeCount--;
        int change = 0;
        for (int loop : loops) {
            change -= Math.max(0, 2 * --excessCounts[loop] + 1);
        }
        return change;
    }
}
