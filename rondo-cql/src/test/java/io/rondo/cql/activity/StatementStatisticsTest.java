package io.rondo.cql.activity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementStatisticsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 100, 10_000})
    void quantilesAreUpperBoundsWithinAnEighth(long stepMicros) {
        StatementStatistics statistics = new StatementStatistics();
        LongStream.rangeClosed(1, 1000).forEach(index -> statistics.recordRequest(index * stepMicros, false));

        assertThat(statistics.getQuantileMicros(0.5)).isBetween(500 * stepMicros, 563 * stepMicros);
        assertThat(statistics.getQuantileMicros(0.2)).isBetween(200 * stepMicros, 225 * stepMicros);
        assertThat(statistics.getQuantileMicros(1)).isEqualTo(1000 * stepMicros);
    }
}
