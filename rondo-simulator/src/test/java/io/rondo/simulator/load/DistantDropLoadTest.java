package io.rondo.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The buyers of a drop trade for 3 s, with a round trip of 130 ms. */
class DistantDropLoadTest {
    @Test
    void dropReturnsToItsRateAfterTheTrades() {
        LoadSimulation simulation = LoadSimulation.runChecked("drop-after-trades seconds=11 warmup=9 trade:at=3,for=3");

        assertThat(simulation.summarizeLoad("drop").failureCount()).isZero();
        assertThat(simulation.summarizeLoad("drop").successesPerSecond())
                .isGreaterThan(0.8 * simulation.summarizeLoad("drop", 2, 3).successesPerSecond());
    }
}
