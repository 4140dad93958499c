package io.rondo.client;

import java.time.Duration;

/**
 * The wait before a request is hedged: a multiple of the mean latency. With a fixed delay, an overloaded or distant
 * cluster would receive every request three times.
 */
final class HedgeDelay {
    private static final int LATENCY_MULTIPLE = 3;
    private static final int SMOOTHING_SAMPLE_COUNT = 64;

    private final long minDelayNanos;
    // Concurrent updates can lose a sample, which does not matter to a moving average.
    private volatile long meanLatencyNanos;

    HedgeDelay(Duration minDelay) {
        this.minDelayNanos = minDelay.toNanos();
    }

    long getDelayNanos() {
        return Math.max(minDelayNanos, LATENCY_MULTIPLE * meanLatencyNanos);
    }

    void recordLatency(long latencyNanos) {
        // The cap keeps one long stall from delaying the hedges that follow it.
        long sampleNanos = Math.min(latencyNanos, 2 * getDelayNanos());
        long meanNanos = meanLatencyNanos;
        meanLatencyNanos = meanNanos + (sampleNanos - meanNanos) / SMOOTHING_SAMPLE_COUNT;
    }
}
