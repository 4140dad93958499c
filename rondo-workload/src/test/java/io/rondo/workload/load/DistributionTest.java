package io.rondo.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributionTest {
    private static final int SAMPLE_COUNT = 200_000;

    @Test
    void zipfGivesTheFirstOfAMillionPlayersSixAndAHalfPercent() {
        assertThat(measureShareBelow(Distribution.ZIPF, 1_000_000, 1)).isBetween(0.062, 0.068);
    }

    @Test
    void fleetUsesATenthOfThePlayersAndGivesOnePercentToAHundred() {
        assertThat(measureShareBelow(Distribution.FLEET, 40_000_000, 100)).isBetween(0.009, 0.011);
        assertThat(measureShareBelow(Distribution.FLEET, 40_000_000, 2_000_000)).isBetween(0.49, 0.52);
        assertThat(measureShareBelow(Distribution.FLEET, 40_000_000, 4_000_000)).isOne();
    }

    @Test
    void sessionsReachTheOnlineTenthAndSomeOthers() {
        long distinctCount = IntStream.generate(Distribution.SESSIONS.newSampler(100_000, new SplittableRandom(1)))
                .limit(100_000)
                .distinct()
                .count();
        assertThat(distinctCount).isBetween(18_000L, 19_500L);
    }

    private static double measureShareBelow(Distribution distribution, int playerCount, int bound) {
        IntStream samples = IntStream.generate(distribution.newSampler(playerCount, new SplittableRandom(1)));
        return (double) samples.limit(SAMPLE_COUNT)
                        .filter(player -> player < bound)
                        .count()
                / SAMPLE_COUNT;
    }
}
