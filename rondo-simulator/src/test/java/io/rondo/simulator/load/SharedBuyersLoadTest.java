package io.rondo.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A drop on 36 uneven machines, whose buyers are in the main job and in trades. */
class SharedBuyersLoadTest {
    @Test
    void dropIsFastAndSparesTheMainJob() {
        LoadSimulation simulation = LoadSimulation.runChecked("drop-36 loops=2 seconds=3 drop:at=1 main:rate=2000");
        Measurements.Summary drop = simulation.summarizeLoad("drop");
        assertThat(simulation.summarizeLoad("drop", 0, 3).failureCount()).isZero();
        assertThat(drop.successesPerSecond()).isGreaterThan(20_000);
        assertThat(simulation.summarizeLoad("main", 0, 3).failureCount()).isZero();
        assertThat(simulation.summarizeLoad("main").p99Millis())
                .isLessThan(2 * simulation.summarizeLoad("main", 0, 1).p99Millis());
    }
}
