package io.rondo.server.health;

import io.rondo.protocol.api.ClientLoad;

/**
 * Limits the requests in flight on each connection of a node that has returned and cannot carry its load. A refusal fails a client that
 * has no other node, so the limit falls from a high value and reaches the busiest connections first. It reads no clock. See
 * journal/bugs/K22-slow-start-refuses-pinned-clients.md.
 */
final class ClientSlowStart {
    private static final long DURATION_MICROS = 60_000_000;
    private static final long MAX_NEEDLESS_MICROS = 1_000_000;

    /** The limit from the first sample that shows overload. */
    private static final double INITIAL_LIMIT = 128;

    private static final double MIN_LIMIT = 0.02;
    private static final double MAX_LIMIT = 1024;
    private static final double DOUBLING_MICROS = 700_000;
    private static final double HALVING_MICROS = 200_000;
    private static final double MAX_LATENCY_RATIO = 1.5;

    /** Code that is not compiled yet adds milliseconds to the mean latency. Only a queue adds this much. */
    private static final long LATENCY_MARGIN_MICROS = 100_000;

    private static final double MIN_SHARE = 1.0 / 32;

    private long elapsedMicros = DURATION_MICROS;
    private long needlessMicros;
    private double limit = Double.POSITIVE_INFINITY;
    private boolean hasHeavyLoad;

    void restart() {
        elapsedMicros = 0;
        needlessMicros = 0;
        limit = Double.POSITIVE_INFINITY;
    }

    /** While this holds, the other replicas must not count on this node, or all of them could refuse a request. */
    boolean isActive() {
        return elapsedMicros < DURATION_MICROS && needlessMicros < MAX_NEEDLESS_MICROS;
    }

    /** A fraction is the probability of admitting one more request. */
    double getLimit() {
        return hasHeavyLoad && isActive() ? limit : Double.POSITIVE_INFINITY;
    }

    /** @param hasRefused whether the limit has refused a request since the previous sample */
    void addSample(HealthSample sample, boolean hasRefused) {
        if (!isActive()) {
            return;
        }
        ClientLoad load = sample.load();
        ClientLoad peerLoad = sample.peerLoad();
        elapsedMicros += sample.elapsedMicros();
        hasHeavyLoad = sample.hasHeavyLoad();
        boolean isSlow = load.latencyMicros() > MAX_LATENCY_RATIO * peerLoad.latencyMicros() + LATENCY_MARGIN_MICROS;
        boolean hasWholeShare = !hasRefused && !isSlow && 2 * load.requestsPerSecond() >= peerLoad.requestsPerSecond();
        needlessMicros = hasHeavyLoad && !hasWholeShare
                ? 0
                : needlessMicros + Math.min(sample.elapsedMicros(), MAX_NEEDLESS_MICROS / 4);
        // Only requests warm the code and the caches, so a growing share is admitted however slow it is.
        double progress = (double) elapsedMicros / DURATION_MICROS;
        boolean hasMinShare =
                load.requestsPerSecond() >= Math.max(MIN_SHARE, progress * progress) * peerLoad.requestsPerSecond();
        if (limit == Double.POSITIVE_INFINITY) {
            limit = isSlow && hasMinShare ? INITIAL_LIMIT : limit;
        } else if (isSlow && hasMinShare) {
            limit = Math.max(MIN_LIMIT, limit / Math.pow(2, Math.min(1, sample.elapsedMicros() / HALVING_MICROS)));
        } else if (hasRefused) {
            limit = Math.min(MAX_LIMIT, limit * Math.pow(2, Math.min(1, sample.elapsedMicros() / DOUBLING_MICROS)));
        }
    }
}
