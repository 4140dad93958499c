package io.rondo.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Clock;
import org.junit.jupiter.api.Test;

class CachedClockConfirmationTest {
    private long nowMicros;

    @Test
    void pauseAfterTheCheckYieldsNoUnconfirmedTime() {
        Scheduler scheduler = new Scheduler(new CachedClock(new Clock() {
            @Override
            public long getClusterMicros() {
                return 1000 + nowMicros;
            }

            @Override
            public long getConfirmationDeadlineMicros() {
                return 50;
            }

            @Override
            public long getMonotonicMicros() {
                return nowMicros;
            }
        }));
        assertThat(scheduler.isClusterTimeConfirmed()).isTrue();

        nowMicros = 500;

        assertThat(scheduler.getClusterMicros()).isEqualTo(1050);
    }
}
