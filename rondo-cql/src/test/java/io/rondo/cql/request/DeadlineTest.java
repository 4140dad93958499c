package io.rondo.cql.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.Clock;
import io.rondo.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeadlineTest implements Clock {
    private static final long TIMEOUT_MICROS = 1_500_000;

    private final Deadline deadline = new Deadline(0, TIMEOUT_MICROS);
    private long nowMicros;

    @Test
    void queuesShareOneTimeout() {
        nowMicros = 1_000_000;
        assertThat(deadline.enterQueueOf(JobKind.WRITE, this)).hasMillis(500);
        nowMicros = 1_200_000;
        assertThat(deadline.enterQueue(this)).isEqualTo(TIMEOUT_MICROS);
    }

    @Test
    void workDoesNotCount() {
        nowMicros = 1_000_000;
        deadline.pause(this);
        nowMicros = 20_000_000;
        deadline.pause(this);
        nowMicros = 60_000_000;
        assertThat(deadline.enterQueue(this)).isEqualTo(60_500_000);
    }

    @Test
    void expensiveReadIsExtendedOnce() {
        assertThat(deadline.enterQueueOf(JobKind.READ, this)).hasMillis(6500);
        nowMicros = 4_000_000;
        assertThat(deadline.enterQueueOf(JobKind.READ, this)).hasMillis(2500);
    }

    @Test
    void laterCallOfAScanHasTheWholeTimeout() {
        deadline.markStarted();
        nowMicros = 60_000_000;
        assertThat(deadline.enterQueue(this)).isEqualTo(nowMicros + TIMEOUT_MICROS);
    }

    @Test
    void queuedReadIsRefusedBeforeTheJavaDriverTimesOut() {
        Duration timeout = deadline.enterQueueOf(JobKind.READ, this);
        KnownBug.expectFailure("K23", () -> assertThat(timeout).isLessThan(Duration.ofSeconds(2)));
    }

    @Override
    public long getClusterMicros() {
        return nowMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return nowMicros;
    }
}
