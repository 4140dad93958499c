package io.rondo.protocol.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle(1_000_000, 2_500);

    @Test
    void concurrentChunksShareTheRateUpToTheMaximumDelay() {
        assertThat(throttle.reserve(1_000, 0)).isEqualTo(1_000);
        assertThat(throttle.reserve(1_000, 100)).isEqualTo(1_900);
        assertThat(throttle.reserve(0, 100)).isZero();
        assertThat(throttle.reserve(1_000, 100)).isEqualTo(2_500);
    }

    @Test
    void idleTimeAllowsNoBurst() {
        throttle.reserve(1_000, 0);
        assertThat(throttle.reserve(1_000, 1_000_000)).isEqualTo(1_000);
    }
}
