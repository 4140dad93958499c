package io.rondo.server.client;

import io.rondo.server.config.LiveSettings;
import java.time.Duration;

/**
 * The limits on a node's client connections.
 *
 * @param maxRequestBytes for the body of one frame, after decompression; a connection whose unanswered requests
 *     reach this size together is not read
 * @param maxLargeRequestBytes for all partly received bodies above 64 KiB together, and for all unanswered ones above
 *     4 KiB, of which a connection of the Java driver may have half
 * @param maxUnsentResponseBytes for the responses that clients have not read
 * @param maxRequestsPerConnection a connection with this many unanswered requests is not read
 * @param maxWaitingBytes for the requests that wait for one event loop; see {@link RequestIntake}
 * @param requestTimeout the time from the arrival of a request to its {@link io.rondo.cql.request.Deadline}
 * @param frameTimeout a body above 64 KiB that takes longer to arrive is refused, which returns its memory
 * @param handshakeTimeout a connection that has not logged in by then is closed
 * @param announcementWindow the shortest time over which connections hear of a join; see {@link AnnouncementDelay}
 */
public record ClientLimits(
        int maxConnections,
        int maxRequestBytes,
        int maxLargeRequestBytes,
        long maxUnsentResponseBytes,
        int maxRequestsPerConnection,
        long maxWaitingBytes,
        Duration requestTimeout,
        Duration frameTimeout,
        Duration handshakeTimeout,
        Duration announcementWindow) {
    /** Responses wait in direct memory, of which the JVM allows as much as of heap. */
    public static ClientLimits createDefault(int loopCount, Duration requestTimeout, Duration announcementWindow) {
        return new ClientLimits(
                LiveSettings.DEFAULT.maxClientConnections(),
                16 << 20,
                Math.clamp(Runtime.getRuntime().maxMemory() / 4, 32 << 20, 128 << 20),
                Runtime.getRuntime().maxMemory() / 4,
                4096,
                Runtime.getRuntime().maxMemory() / 8 / loopCount,
                requestTimeout,
                Duration.ofSeconds(10),
                Duration.ofSeconds(30),
                announcementWindow);
    }
}
