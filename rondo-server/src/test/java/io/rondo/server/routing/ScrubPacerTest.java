package io.rondo.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScrubPacerTest {
    private static final long INTERVAL_NANOS = 100_000_000;

    private long nowNanos;
    private long stallNanos;
    private final ScrubPacer pacer = new ScrubPacer(() -> stallNanos, 0);

    @Test
    void loopWithFewStallsScrubsInEveryInterval() {
        assertThat(countChunks(100, 10)).isEqualTo(100);
    }

    @Test
    void saturatedLoopScrubsInEveryTenthInterval() {
        assertThat(countChunks(100, 90)).isEqualTo(10);
    }

    @Test
    void fullRateReturnsAfterTheStalls() {
        assertThat(countChunks(101, 90)).isEqualTo(10);

        assertThat(countChunks(100, 0)).isEqualTo(97);
    }

    private int countChunks(int intervalCount, int stallPercent) {
        int chunkCount = 0;
        for (int index = 0; index < intervalCount; index++) {
            nowNanos += INTERVAL_NANOS;
            stallNanos += INTERVAL_NANOS * stallPercent / 100;
            chunkCount += pacer.tryStartChunk(nowNanos) ? 1 : 0;
        }
        return chunkCount;
    }
}
