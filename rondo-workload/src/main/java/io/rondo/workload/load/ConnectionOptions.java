package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How the generator reaches the cluster.
 *
 * @param coordinators the only nodes that receive requests; empty for all nodes
 * @param nonReplicaRouting whether each request goes to a node that is not a replica of its partition
 * @param usesDirectConnections whether requests bypass the driver, which saves the generator more than half of its CPU time. Off by
 *     default, because applications use the driver; turn it on when the generator is the limit. See journal/load-generator.md.
 * @param requestTimeout the driver's timeout for one request
 * @param serverPids local server processes whose CPU time is read; empty to read the nodes' metrics instead
 * @param sessionConfigurer adds settings such as TLS and login to each session
 */
public record ConnectionOptions(
        List<InetSocketAddress> contactPoints,
        @Nullable String datacenter,
        Set<InetAddress> coordinators,
        boolean nonReplicaRouting,
        ClientMode clientMode,
        boolean usesDirectConnections,
        Duration requestTimeout,
        List<Long> serverPids,
        UnaryOperator<CqlSessionBuilder> sessionConfigurer) {
    public static final int DEFAULT_PORT = 9042;

    /** The layer that sends requests. */
    public enum ClientMode {
        /** The driver alone. */
        DRIVER,
        /** The driver, with a request ID on every write. */
        REQUEST_IDS,
        /** rondo-client, which adds request IDs, hedging and timeout resolution. */
        RONDO_CLIENT
    }

    public ConnectionOptions {
        for (InetSocketAddress contactPoint : contactPoints) {
            if (contactPoint.isUnresolved()) {
                throw new IllegalArgumentException("Cannot resolve host '" + contactPoint.getHostString() + "'");
            }
        }
        if (usesDirectConnections && clientMode == ClientMode.RONDO_CLIENT) {
            throw new IllegalArgumentException("Direct connections bypass the driver, which rondo-client needs");
        }
        if (contactPoints.isEmpty() || !requestTimeout.isPositive()) {
            throw new IllegalArgumentException("Expected at least one host and a positive timeout, but hosts are "
                    + contactPoints + " and the timeout is " + requestTimeout);
        }
    }

    /** Returns the driver's defaults for {@code hosts}. */
    public static ConnectionOptions forHosts(List<String> hosts) {
        return new ConnectionOptions(
                hosts.stream()
                        .map(host -> new InetSocketAddress(host, DEFAULT_PORT))
                        .toList(),
                null,
                Set.of(),
                false,
                ClientMode.DRIVER,
                false,
                Duration.ofSeconds(2),
                List.of(),
                UnaryOperator.identity());
    }

    public ConnectionOptions withClientMode(ClientMode mode) {
        return new ConnectionOptions(
                contactPoints,
                datacenter,
                coordinators,
                nonReplicaRouting,
                mode,
                usesDirectConnections,
                requestTimeout,
                serverPids,
                sessionConfigurer);
    }
}
