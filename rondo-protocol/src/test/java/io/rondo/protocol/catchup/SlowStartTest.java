package io.rondo.protocol.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.Settings;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private static final long SECOND = 1_000_000;

    private final SlowStart slowStart =
            new SlowStart(SECOND, Settings.createDefault().snapshotBytesPerSecond());

    @Test
    void concurrentCopiesGrowWithTheHeldRanges() {
        assertThat(slowStart.mayStartCopy(0, 0, Load.NORMAL, 0)).isTrue();
        assertThat(slowStart.mayStartCopy(3, 1, Load.NORMAL, 0)).isFalse();
        assertThat(slowStart.mayStartCopy(28, 7, Load.NORMAL, 0)).isTrue();
    }

    @Test
    void higherRateStartsWithMoreCopies() {
        SlowStart unthrottled = new SlowStart(SECOND, Long.MAX_VALUE);

        assertThat(unthrottled.mayStartCopy(0, 3, Load.NORMAL, 0)).isTrue();
        assertThat(unthrottled.mayStartCopy(0, 4, Load.NORMAL, 0)).isFalse();
    }

    @Test
    void spacingOfStartsFollowsTheLoad() {
        slowStart.recordStart(16, 0);

        assertThat(slowStart.mayStartCopy(17, 0, Load.NORMAL, 1)).isTrue();
        assertThat(slowStart.mayStartCopy(17, 0, Load.BUSY, 2 * SECOND - 1)).isFalse();
        assertThat(slowStart.mayStartCopy(17, 0, Load.BUSY, 2 * SECOND)).isTrue();
        assertThat(slowStart.mayStartCopy(17, 0, Load.SATURATED, 8 * SECOND - 1))
                .isFalse();
        assertThat(slowStart.mayStartCopy(17, 0, Load.SATURATED, 8 * SECOND)).isTrue();
    }

    @Test
    void anEngineThatStaysBusyTakesAllRangesWithinMinutes() {
        int heldCount = 0;
        long nowMicros = 0;
        for (; heldCount < 4096; nowMicros += 1000) {
            if (slowStart.mayStartCopy(heldCount, 0, Load.BUSY, nowMicros)) {
                slowStart.recordStart(heldCount++, nowMicros);
            }
        }

        assertThat(nowMicros).isBetween(240 * SECOND, 360 * SECOND);
    }
}
