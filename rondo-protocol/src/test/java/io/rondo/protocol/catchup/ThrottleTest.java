package io.rondo.protocol.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle(1_000_000, 2_500);

    @Test
    void busyEngineGetsAQuarterOfTheRate() {
        assertThat(new Throttle(1000, Long.MAX_VALUE).reserve(100, Load.BUSY, 0))
                .isEqualTo(400_000);
    }

    @Test
    void concurrentChunksShareTheRateUpToTheMaximumDelay() {
        assertThat(throttle.reserve(1_000, Load.NORMAL, 0)).isEqualTo(1_000);
        assertThat(throttle.reserve(1_000, Load.NORMAL, 100)).isEqualTo(1_900);
        assertThat(throttle.reserve(0, Load.NORMAL, 100)).isZero();
        assertThat(throttle.reserve(1_000, Load.NORMAL, 100)).isEqualTo(2_500);
    }

    @Test
    void idleTimeAllowsNoBurst() {
        throttle.reserve(1_000, Load.NORMAL, 0);
        assertThat(throttle.reserve(1_000, Load.NORMAL, 1_000_000)).isEqualTo(1_000);
    }
}
