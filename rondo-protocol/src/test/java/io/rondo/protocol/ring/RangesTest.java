package io.rondo.protocol.ring;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RangesTest {
    @Property
    void tokenLiesWithinBoundsOfItsRange(@ForAll long token, @ForAll @IntRange(min = 1, max = 16) int bitCount) {
        Ranges ranges = new Ranges(1 << bitCount);
        int range = ranges.getRange(token);

        assertThat(token).isBetween(ranges.getFirstToken(range), ranges.getLastToken(range));
    }

    @Test
    void rangesCoverRingWithoutOverlap() {
        Ranges ranges = new Ranges(4096);
        long previousLastToken = ranges.getLastToken(ranges.getMetadataRange());
        for (int range = 0; range < ranges.dataRangeCount(); range++) {
            assertThat(ranges.getFirstToken(range)).isEqualTo(previousLastToken + 1);
            previousLastToken = ranges.getLastToken(range);
        }
        assertThat(previousLastToken).isEqualTo(Long.MAX_VALUE);
    }
}
