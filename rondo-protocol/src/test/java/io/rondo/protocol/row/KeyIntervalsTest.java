package io.rondo.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyIntervalsTest {
    private static final int KEY_COUNT = 24;

    @Test
    void matchesBitSetThroughRandomOperations() {
        Random random = new Random(1);
        KeyIntervals intervals = KeyIntervals.EMPTY;
        BitSet expected = new BitSet();
        for (int step = 0; step < 1000; step++) {
            int start = random.nextInt(KEY_COUNT);
            int end = Math.min(KEY_COUNT, start + random.nextInt(8));
            boolean isUnion = random.nextBoolean();
            expected.set(start, end, isUnion);
            intervals = isUnion
                    ? intervals.union(getKey(start), getKey(end))
                    : intervals.subtract(getKey(start), getKey(end));
            for (int index = 0; index < KEY_COUNT; index++) {
                assertThat(intervals.intersects(Span.ofKey(getKey(index)))).isEqualTo(expected.get(index));
                assertThat(intervals.intersect(getKey(index), getKey(index + 3)).isEmpty())
                        .isEqualTo(expected.get(index, index + 3).isEmpty());
            }
        }
    }

    @Test
    void gapBetweenTokensIsEmpty() {
        KeyIntervals intervals = KeyIntervals.EMPTY
                .union(Keys.getTokenStart(1), Keys.getSuccessor(Keys.getTokenEnd(Long.MAX_VALUE)))
                .subtract(Keys.getTokenStart(1), Keys.getTokenEnd(1));
        assertThat(intervals.intersectsToken(1)).isFalse();
        assertThat(intervals.intersectsToken(2)).isTrue();
        assertThat(intervals
                        .subtract(Keys.getTokenStart(2), Keys.getTokenEnd(Long.MAX_VALUE))
                        .isEmpty())
                .isTrue();
    }

    private static byte[] getKey(int index) {
        byte[] key = Keys.allocate(index / 4, 1);
        key[Keys.TOKEN_LENGTH] = (byte) (index % 4);
        return key;
    }
}
