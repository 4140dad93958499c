package io.rondo.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int THREAD_COUNT = 2;

    @Test
    void campaignPassesAndReachesEveryRarePath() {
        Campaign campaign = Campaign.run(1, 300, false, THREAD_COUNT, 1);
        assertThat(campaign.getViolationsBySeed()).isEmpty();
        assertThat(campaign.getMissedEvents()).isEmpty();
    }

    @Test
    void campaignReportsMissedPaths() {
        assertThat(Campaign.run(1, 1, false, 1, 1).getMissedEvents()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void seedReplaysExactlyWithAndWithoutTrace(long seed) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Simulation.Result result = Simulation.runSeed(seed, false, null);
        assertThat(Simulation.runSeed(seed, false, firstTrace::add)).isEqualTo(result);
        assertThat(Simulation.runSeed(seed, false, secondTrace::add)).isEqualTo(result);
        assertThat(secondTrace.equals(firstTrace)).isTrue();
        assertThat(firstTrace).anyMatch(line -> line.contains("PreAccept{"));
        assertThat(Simulation.runSeed(seed + 1, false, null).messageDigest()).isNotEqualTo(result.messageDigest());
    }
}
