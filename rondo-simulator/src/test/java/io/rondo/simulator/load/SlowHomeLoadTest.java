package io.rondo.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A drop whose row is on nodes with slow, uneven links, and whose buyers also trade. */
class SlowHomeLoadTest {
    @Test
    void noPurchaseFails() {
        LoadSimulation simulation =
                LoadSimulation.runChecked("drop-beside-trades seconds=3 warmup=0 drop:clients=3600");
        assertThat(simulation.summarizeLoad("drop").failureCount()).isZero();
        assertThat(simulation.summarizeLoad("drop").successesPerSecond()).isGreaterThan(3_000);
        assertThat(simulation.summarizeLoad("trade").failureCount()).isZero();
    }
}
