package io.rondo.server.metrics;

import io.rondo.server.security.CertificateSummary;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code /health}.
 *
 * @param nodeId 0 until the node is a member
 * @param isHealthy whether the node serves clients, has received all its ranges, and has finished their restart handshake
 * @param laggingRangeCount the ranges that the node is still to receive, or cannot yet serve from its own rows
 * @param streamedBytes the rows that the node has copied from peers since it started
 * @param replicaDifferenceCount how often the scrub has found that a peer holds other rows
 * @param hasDamagedRows whether unreadable rows wait for their repair
 * @param scrubProgress the part of the token ring that the event loops' current passes have covered on average, from 0 to 1
 * @param lastScrubMicros the cluster time at which the earliest of the event loops' last passes ended, or 0
 * @param impairment why the node sheds its clients; null if it does not
 * @param refusedConnectionCount the CQL connections that {@code maxClientConnections} has refused since the start
 * @param certificate null without TLS
 */
public record NodeStatus(
        Phase phase,
        long pid,
        int nodeId,
        boolean isHealthy,
        int clientConnectionCount,
        int transactionCount,
        int laggingRangeCount,
        long streamedBytes,
        long replicaDifferenceCount,
        boolean hasDamagedRows,
        double scrubProgress,
        long lastScrubMicros,
        long clockOffsetMicros,
        @Nullable String impairment,
        int maxClientConnections,
        long refusedConnectionCount,
        @Nullable CertificateSummary certificate) {

    public enum Phase {
        /** Waiting for {@code admin init}, for its seeds to admit it, or for the cluster time of a peer. */
        WAITING,
        /** Replaying the journal, or warming up beside busy replicas. */
        STARTING,
        SERVING,
        STOPPING
    }
}
