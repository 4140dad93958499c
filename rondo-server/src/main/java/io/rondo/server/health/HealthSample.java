package io.rondo.server.health;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;

/**
 * One periodic check of a node.
 *
 * @param elapsedMicros the time since the previous sample
 * @param delayMicros how long after its due time the sample was complete
 * @param loopUtilization the CPU time of an average event loop, as a share of the elapsed time
 * @param peerLoad as in {@link io.rondo.protocol.api.HealthAssessment}
 */
record HealthSample(
        long elapsedMicros,
        long delayMicros,
        Health health,
        boolean isCatchingUp,
        boolean hasBlockedLoop,
        double loopUtilization,
        ClientLoad load,
        ClientLoad peerLoad) {
    /** Even a cold or starved node serves a lower rate promptly. */
    private static final long MIN_BUSY_REQUESTS_PER_SECOND = 1000;

    boolean isBusy() {
        return load.requestsPerSecond() >= MIN_BUSY_REQUESTS_PER_SECOND || hasBusyPeers();
    }

    /** Whether a majority of each of the node's ranges serves many requests without it. */
    boolean hasBusyPeers() {
        return peerLoad.requestsPerSecond() >= MIN_BUSY_REQUESTS_PER_SECOND;
    }
}
