package io.rondo.protocol.runtime;

/** The round trip to one peer, its queue and any sync in progress included, and the timeout that follows from it as in TCP. */
final class RoundTripEstimator {
    private static final long MINIMUM_WINDOW_MICROS = 5_000_000;
    private static final long STEADY_WINDOW_MICROS = 2_000_000;

    private final long minTimeoutMicros;
    private final long maxTimeoutMicros;
    private final WindowedMinimum minimum = new WindowedMinimum(MINIMUM_WINDOW_MICROS);
    private final WindowedMinimum steady = new WindowedMinimum(STEADY_WINDOW_MICROS);
    private long timeoutMicros;
    private long meanMicros;
    private long deviationMicros;
    private long baseMicros;
    private long lastSampleMicros;
    private long latestMicros;
    private long previousMicros;
    private long lowestMicros;

    RoundTripEstimator(long minTimeoutMicros, long maxTimeoutMicros) {
        this.minTimeoutMicros = minTimeoutMicros;
        this.maxTimeoutMicros = maxTimeoutMicros;
        this.timeoutMicros = Math.min(5 * minTimeoutMicros, maxTimeoutMicros);
    }

    /** A sample counts as at most three timeouts, so that one long pause does not inflate the timeout for long. */
    void addSample(long sentMicros, long nowMicros) {
        previousMicros = latestMicros;
        latestMicros = Math.max(1, nowMicros - sentMicros);
        lowestMicros = meanMicros == 0 ? latestMicros : Math.min(lowestMicros, latestMicros);
        long sampleMicros = Math.clamp(nowMicros - sentMicros, 1, 3 * timeoutMicros);
        if (meanMicros == 0) {
            meanMicros = sampleMicros;
            baseMicros = sampleMicros;
        }
        // The pongs of a backlog arrive in a burst, and must not raise the base once each.
        long increaseMicros = Math.min(baseMicros / 8 + 1, (nowMicros - lastSampleMicros) / 64);
        baseMicros = Math.min(sampleMicros, baseMicros + increaseMicros);
        lastSampleMicros = nowMicros;
        minimum.addSample(sampleMicros, nowMicros);
        steady.addSample(sampleMicros, nowMicros);
        deviationMicros += (Math.abs(sampleMicros - meanMicros) - deviationMicros) / 4;
        meanMicros += (sampleMicros - meanMicros) / 8;
        timeoutMicros = Math.clamp(2 * meanMicros + 4 * deviationMicros, minTimeoutMicros, maxTimeoutMicros);
    }

    long getTimeoutMicros() {
        return timeoutMicros;
    }

    /** The smoothed round trip, or 0 before the first sample. */
    long getMeanMicros() {
        return meanMicros;
    }

    /** The smoothed round trip, or the timeout before the first sample. */
    long getExpectedMicros() {
        return meanMicros == 0 ? timeoutMicros : meanMicros;
    }

    /** The round trip without queueing: it falls to a lower sample at once, and rises by at most an eighth with each sample. */
    long getBaseMicros() {
        return baseMicros;
    }

    /** The lowest sample of the last 5 to 10 s. Unlike the base, it hardly rises under a steady load. */
    long getMinimumMicros() {
        return minimum.getValue();
    }

    /** The smoothed round trip, unless the last two samples were both lower. */
    long getRecentMicros() {
        return Math.min(meanMicros, Math.max(latestMicros, previousMicros));
    }

    /** The lowest sample of the last 2 to 4 s. It ignores noise and pauses, but follows a lasting delay. */
    long getSteadyMicros() {
        return steady.getValue();
    }

    boolean hasSampleSince(long micros) {
        return meanMicros > 0 && lastSampleMicros >= micros;
    }

    /** The lowest sample ever, or the longest timeout before the first. */
    long getLowestMicros() {
        return meanMicros == 0 ? maxTimeoutMicros : lowestMicros;
    }
}
