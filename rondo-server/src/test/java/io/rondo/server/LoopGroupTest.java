package io.rondo.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopGroupTest {
    @ParameterizedTest
    @CsvSource({"1, 8, 1", "8, 8, 8", "7, 4, 7", "8, 4, 4", "9, 4, 5", "16, 4, 4", "2, 1, 2", "6, 1, 2"})
    void enginesShareThreadsOnlyIfNoProcessorStaysUnused(int engineCount, int processorCount, int expectedThreadCount) {
        assertThat(LoopGroup.countThreads(engineCount, processorCount)).isEqualTo(expectedThreadCount);
    }
}
