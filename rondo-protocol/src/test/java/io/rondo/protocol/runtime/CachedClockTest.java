package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Clock;
import org.junit.jupiter.api.Test;

class CachedClockTest {
    private static final long CONFIRMATION_MICROS = 5_000_000;
    private static final long STEP_MICROS = 600_000_000;

    /** Steps forward when it is settled. */
    private static final class SettlingClock implements Clock {
        boolean isSettled;

        @Override
        public long getMonotonicMicros() {
            return 0;
        }

        @Override
        public long getClusterMicros() {
            return isSettled ? STEP_MICROS : 0;
        }

        @Override
        public long getConfirmationDeadlineMicros() {
            return CONFIRMATION_MICROS;
        }

        @Override
        public boolean isSettled() {
            return isSettled;
        }
    }

    @Test
    void timeFromBeforeTheSettlingStepIsNotSettled() {
        SettlingClock source = new SettlingClock();
        CachedClock clock = new CachedClock(source);
        assertThat(clock.getClusterMicros()).isZero();

        source.isSettled = true;

        assertThat(clock.getClusterMicros()).isEqualTo(CONFIRMATION_MICROS);
        assertThat(clock.isSettled()).isFalse();
        clock.expireReading();
        assertThat(clock.getClusterMicros()).isEqualTo(STEP_MICROS);
        assertThat(clock.isSettled()).isTrue();
    }
}
