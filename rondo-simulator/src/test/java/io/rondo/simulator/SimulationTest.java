package io.rondo.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    @ParameterizedTest
    @CsvSource({
        "1, false, false",
        "2, false, false",
        "3, false, false",
        "4, true, false",
        "5, true, false",
        "6, true, false",
        "7, true, true"
    })
    void seedReplaysExactlyWithAndWithoutTrace(long seed, boolean hasRingChanges, boolean hasCql) {
        Simulation.Mode mode = new Simulation.Mode(hasRingChanges, hasCql);
        // A seed can draw a cluster of one node, so the check continues until it has covered a run with peers.
        assertThat(LongStream.range(seed, seed + 5)
                        .anyMatch(nextSeed ->
                                checkReplay(nextSeed, mode).stream().anyMatch(line -> line.contains("PreAccept{"))))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void seedOfDriversReplaysExactly(long seed) {
        assertThat(checkReplay(seed, Simulation.Mode.ofDrivers(false)))
                .anyMatch(line -> line.contains("receives stream"));
    }

    /** Returns the trace. */
    private static List<String> checkReplay(long seed, Simulation.Mode mode) {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();
        Simulation.Result result = Simulation.runSeed(seed, mode, null);
        assertThat(Simulation.runSeed(seed, mode, firstTrace::add)).isEqualTo(result);
        assertThat(Simulation.runSeed(seed, mode, secondTrace::add)).isEqualTo(result);
        assertThat(secondTrace).isEqualTo(firstTrace);
        assertThat(Simulation.runSeed(seed + 1, mode, null).messageDigest()).isNotEqualTo(result.messageDigest());
        return firstTrace;
    }
}
