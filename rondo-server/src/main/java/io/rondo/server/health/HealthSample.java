package io.rondo.server.health;

import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;

/**
 * One periodic check of a node.
 *
 * @param elapsedMicros the time since the previous sample
 * @param delayMicros how long after its due time the sample was complete
 * @param loopUtilization the CPU time of an average event loop, as a share of the elapsed time
 * @param compilerUtilization the time of the JIT compiler's threads, in the same unit
 * @param peerLoad as in {@link io.rondo.protocol.api.HealthAssessment}
 */
record HealthSample(
        long elapsedMicros,
        long delayMicros,
        Health health,
        boolean isCatchingUp,
        boolean hasAllReports,
        boolean hasBlockedLoop,
        int loopCount,
        double loopUtilization,
        double compilerUtilization,
        ClientLoad load,
        ClientLoad peerLoad) {
    /** At a lower rate, a node keeps its clients although it is late or behind. */
    private static final long MIN_BUSY_REQUESTS_PER_SECOND = 1000;

    /** About half of what an event loop serves before its code is compiled. */
    private static final long MIN_HEAVY_REQUESTS_PER_LOOP_SECOND = 2500;

    static final long MIN_PAUSE_MICROS = 1_000_000;

    /** After this long, the receipts that identify the late writes in the sockets of the node are about to expire. */
    static final long LONG_PAUSE_MICROS = 600_000_000;

    private static final double MAX_PAUSED_UTILIZATION = 0.2;

    /** A compiler with a backlog never rests, and one without needs a few percent. */
    private static final double MIN_BUSY_COMPILER_UTILIZATION = 0.4;

    boolean isCompiling() {
        return compilerUtilization >= MIN_BUSY_COMPILER_UTILIZATION;
    }

    boolean followsPause() {
        return delayMicros >= MIN_PAUSE_MICROS && loopUtilization < MAX_PAUSED_UTILIZATION;
    }

    boolean isBusy() {
        return load.requestsPerSecond() >= MIN_BUSY_REQUESTS_PER_SECOND || hasBusyPeers();
    }

    /** Whether the load of the other replicas is too much for a cold node. Below it, refusals would only fail the clients that have no other node. */
    boolean hasHeavyLoad() {
        return peerLoad.requestsPerSecond() >= loopCount * MIN_HEAVY_REQUESTS_PER_LOOP_SECOND;
    }

    /** Whether a majority of each of the node's ranges serves many requests without it. */
    boolean hasBusyPeers() {
        return peerLoad.requestsPerSecond() >= MIN_BUSY_REQUESTS_PER_SECOND;
    }
}
