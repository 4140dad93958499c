package io.rondo.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of six busy nodes pause for 4 s, while clients resend. */
class PauseLoadTest {
    @Test
    void loadsAreNormalTenSecondsAfterThePause() {
        LoadSimulation simulation = LoadSimulation.runChecked(
                "pause cpu=32 seconds=18 warmup=16 pause:at=2 trade:rate=300,players=500 drop:rate=100,players=500 main:rate=500,players=250");
        for (String name : List.of("trade", "drop", "main")) {
            Measurements.Summary before = simulation.summarizeLoad(name, 0, 2);
            Measurements.Summary after = simulation.summarizeLoad(name);
            assertThat(after.failureCount()).as(name).isZero();
            assertThat(after.successesPerSecond()).as(name).isGreaterThan(0.8 * before.successesPerSecond());
            assertThat(after.p50Millis()).as(name).isLessThan(2 * before.p50Millis());
        }
    }
}
