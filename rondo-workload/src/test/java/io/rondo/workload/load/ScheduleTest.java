package io.rondo.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleTest {
    @ParameterizedTest
    @CsvSource({"1000, 0, 0.1", "1000, 250, 0.5", "1000, 500, 1", "1000, 1500, 1", "0, 0, 1"})
    void rateRisesInTheFirstHalfOfTheWarmUp(long warmUpNanos, long timeNanos, double expectedShare) {
        assertThat(new Schedule(0, warmUpNanos, 2000).getRateShare(timeNanos)).isEqualTo(expectedShare);
    }
}
