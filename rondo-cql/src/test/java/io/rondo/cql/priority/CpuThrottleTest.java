package io.rondo.cql.priority;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuThrottleTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private long nowNanos;
    private long stallNanos;

    @ParameterizedTest
    @CsvSource({"1, 0, 0", "1, 400, 1000", "1, 14400, 6000", "4, 57600, 1500"})
    void pauseGrowsWithTheRateOfCheapRequests(int coreCount, int requestsPerSecond, long expectedNanos) {
        CpuThrottle throttle = createThrottle(coreCount, requestsPerSecond);
        throttle.addCost(1000);
        assertThat(throttle.getRemainingPauseNanos()).isEqualTo(expectedNanos);
    }

    @Test
    void pauseIsBoundedAndCanBeTakenBack() {
        CpuThrottle throttle = createThrottle(1, 400);
        throttle.addCost(1000);
        long extensionNanos = throttle.addCost(60 * SECOND_NANOS);
        assertThat(throttle.getRemainingPauseNanos()).isEqualTo(SECOND_NANOS);
        throttle.shortenPause(extensionNanos);
        assertThat(throttle.getRemainingPauseNanos()).isEqualTo(1000);
    }

    @Test
    void readPausesTheJobsOnlyWhileOneAwaitsTheDatabase() {
        CpuThrottle throttle = createThrottle(1, 400);
        LowPriorityScheduler.Job job = new LowPriorityScheduler(
                        LowPriorityThread.createPool("test-", 1, throttle, false), throttle, () -> nowNanos)
                .tryCreateJob(new LowPriorityScheduler.Flow(), Duration.ZERO);

        job.expectCost(0);
        assertThat(throttle.addTaskCost(1000)).isZero();
        job.addCost(0);
        assertThat(throttle.addTaskCost(500)).isEqualTo(500);
        assertThat(throttle.getRemainingPauseNanos()).isEqualTo(1000);
    }

    @Test
    void pausesEndWithTheCheapRequests() {
        CpuThrottle throttle = createThrottle(1, 400);
        assertThat(throttle.addCost(1000)).isPositive();
        nowNanos += SECOND_NANOS;
        assertThat(throttle.addCost(1000)).isZero();
    }

    @Test
    void stallsLengthenThePauseUpToALimit() {
        CpuThrottle throttle = createThrottle(1, 14_400);
        assertThat(throttle.addCost(1000)).isEqualTo(6000);
        for (long expectedNanos : new long[] {12_000, 24_000, 36_000, 36_000}) {
            stallNanos += SECOND_NANOS / 10;
            advanceSecond(throttle, 14_400);
            assertThat(throttle.addCost(1000)).isEqualTo(expectedNanos);
        }
        advanceSecond(throttle, 14_400);
        assertThat(throttle.addCost(1000)).isLessThan(36_000);
    }

    private CpuThrottle createThrottle(int coreCount, int requestsPerSecond) {
        CpuThrottle throttle = new CpuThrottle(coreCount, () -> nowNanos, () -> stallNanos, 8);
        advanceSecond(throttle, requestsPerSecond);
        return throttle;
    }

    private void advanceSecond(CpuThrottle throttle, int requestsPerSecond) {
        for (int index = 0; index < requestsPerSecond; index++) {
            throttle.countCheapRequest();
        }
        nowNanos += SECOND_NANOS;
    }
}
