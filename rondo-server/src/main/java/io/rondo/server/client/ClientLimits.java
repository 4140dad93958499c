package io.rondo.server.client;

import java.time.Duration;

/**
 * The limits on a node's client connections.
 *
 * @param maxRequestBytes for the body of one frame, after decompression
 * @param maxLargeRequestBytes for all partly received bodies above 64 KiB together
 * @param maxRequestsPerConnection a connection with this many unanswered requests is not read
 * @param handshakeTimeout a connection that has not logged in by then is closed
 */
public record ClientLimits(
        int maxConnections,
        int maxRequestBytes,
        int maxLargeRequestBytes,
        int maxRequestsPerConnection,
        Duration handshakeTimeout) {
    public static final ClientLimits DEFAULT =
            new ClientLimits(16_384, 16 << 20, 128 << 20, 4096, Duration.ofSeconds(30));
}
