package io.rondo.protocol.api;

/**
 * An engine's comparison of itself with the other replicas of its ranges.
 *
 * @param isCatchingUp whether the engine votes on a range that it cannot read
 * @param hasAllReports whether every other replica has recently reported its load
 * @param peerLoad the lowest rate and the highest latency and delay of the replicas that serve clients, or {@link ClientLoad#NOT_SERVING} if those
 *     are no majority of some range
 */
public record HealthAssessment(Health health, boolean isCatchingUp, boolean hasAllReports, ClientLoad peerLoad) {}
