package io.rondo.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Writes of 15.7 MB on links of 100 Mbit/s, beside small ones. */
class LargeWriteLoadTest {
    @Test
    void smallWritesSucceedTenSecondsAfterTheLastLargeOne() {
        LoadSimulation simulation = LoadSimulation.runChecked("large-write seconds=22 warmup=18");

        assertThat(simulation.summarizeLoad("write2").failureCount()).isZero();
        assertThat(simulation.summarizeLoad("write2").successesPerSecond()).isGreaterThan(80);
    }
}
