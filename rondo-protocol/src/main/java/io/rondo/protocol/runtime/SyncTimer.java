package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;

/** Measures how long an engine waits for its journal, one requested sync at a time. */
final class SyncTimer {
    private static final long NONE = Long.MAX_VALUE;

    private final RoundTripEstimator durations;
    private long awaitedPosition = NONE;
    private long requestMicros;
    private long lastMicros;
    private long previousMicros;

    SyncTimer(Settings settings) {
        durations = new RoundTripEstimator(settings.minRetryMicros(), settings.getMaxTimeoutMicros());
    }

    void onRequest(long position, long nowMicros) {
        if (awaitedPosition == NONE) {
            awaitedPosition = position;
            requestMicros = nowMicros;
        }
    }

    void onSynced(long position, long nowMicros) {
        if (position >= awaitedPosition) {
            awaitedPosition = NONE;
            previousMicros = lastMicros;
            lastMicros = nowMicros - requestMicros;
            durations.addSample(requestMicros, nowMicros);
        }
    }

    long getMinimumMicros() {
        return durations.getMinimumMicros();
    }

    /** Whether no sync is in progress, and none was requested after {@code micros}. */
    boolean isIdleSince(long micros) {
        return awaitedPosition == NONE && requestMicros <= micros;
    }

    /** The shorter of the last two syncs, so that a single stall counts only while it lasts. */
    long getExpectedMicros(long nowMicros) {
        return Math.max(Math.min(lastMicros, previousMicros), awaitedPosition == NONE ? 0 : nowMicros - requestMicros);
    }
}
