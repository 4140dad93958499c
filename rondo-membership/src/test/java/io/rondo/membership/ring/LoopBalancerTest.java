package io.rondo.membership.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
    private static final int RANGE_COUNT = 65_536;
    private static final int ZONE_COUNT = 4;

    /** With more zones than replicas, a zone's runs are short, so most of its ranges are candidates. */
    @Test
    void boundsComparisonsOnAFragmentedZone() {
        int[] plannedOwners = IntStream.range(0, RANGE_COUNT)
                .map(range -> range % ZONE_COUNT == 0 ? LoopBalancer.NO_OWNER : 1)
                .toArray();

        long comparisonCount = new LoopBalancer(new int[RANGE_COUNT], plannedOwners, Map.of()).runExchanges(ZONE_COUNT);

        assertThat(comparisonCount).isBetween(1L, 50L * RANGE_COUNT);
    }
}
