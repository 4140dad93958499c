package io.rondo.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true", "6, true"})
    void seedReplaysExactlyWithAndWithoutTrace(long seed, boolean hasRingChanges) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Simulation.Result result = Simulation.runSeed(seed, hasRingChanges, null);
        assertThat(Simulation.runSeed(seed, hasRingChanges, firstTrace::add)).isEqualTo(result);
        assertThat(Simulation.runSeed(seed, hasRingChanges, secondTrace::add)).isEqualTo(result);
        assertThat(secondTrace).isEqualTo(firstTrace).anyMatch(line -> line.contains("PreAccept{"));
        assertThat(Simulation.runSeed(seed + 1, hasRingChanges, null).messageDigest())
                .isNotEqualTo(result.messageDigest());
    }
}
