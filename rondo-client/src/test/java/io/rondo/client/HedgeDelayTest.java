package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HedgeDelayTest {
    private static final long MILLISECOND = 1_000_000;

    private final HedgeDelay delay = new HedgeDelay(Duration.ofMillis(15));

    @Test
    void followsTheLatencyUpAndDown() {
        recordLatencies(1000, 100 * MILLISECOND);
        assertThat(delay.getDelayNanos()).isBetween(290 * MILLISECOND, 300 * MILLISECOND);

        recordLatencies(1000, MILLISECOND);
        assertThat(delay.getDelayNanos()).isEqualTo(15 * MILLISECOND);
    }

    @Test
    void ignoresOneLongStall() {
        recordLatencies(1000, MILLISECOND);
        recordLatencies(1, 10_000 * MILLISECOND);

        assertThat(delay.getDelayNanos()).isEqualTo(15 * MILLISECOND);
    }

    private void recordLatencies(int count, long latencyNanos) {
        for (int index = 0; index < count; index++) {
            delay.recordLatency(latencyNanos);
        }
    }
}
