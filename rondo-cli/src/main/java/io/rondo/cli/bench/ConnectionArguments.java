package io.rondo.cli.bench;

import io.rondo.cli.LoginOptions;
import io.rondo.workload.load.ConnectionOptions;
import io.rondo.workload.load.ConnectionOptions.ClientMode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code bench} that say how to reach the cluster. */
final class ConnectionArguments {
    private static final String COMMA = "\\s*,\\s*";

    @Option(
            names = "--hosts",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "HOST",
            defaultValue = "127.0.0.1",
            description = "Contact points.")
    private List<String> hosts;

    @Option(names = "--port", description = "The CQL port.")
    private int port = ConnectionOptions.DEFAULT_PORT;

    @Option(
            names = "--datacenter",
            paramLabel = "NAME",
            description = "The local datacenter. Default: that of the contact points.")
    private @Nullable String datacenter;

    @Option(
            names = "--coordinators",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "HOST",
            description = "Send requests only to these nodes.")
    private List<InetAddress> coordinators = new ArrayList<>();

    @Option(
            names = "--non-replica",
            description = "Send each request to a node that is not a replica of its partition.")
    private boolean nonReplicaRouting;

    @Option(names = "--request-ids", description = "Attach a request ID to every write.")
    private boolean requestIds;

    @Option(names = "--rondo-client", description = "Send through rondo-client: request IDs, hedging, no timeouts.")
    private boolean rondoClient;

    @Option(
            names = "--direct",
            description = "Bypass the driver's request handling, for less CPU time in the generator.")
    private boolean usesDirectConnections;

    @Option(names = "--timeout-ms", paramLabel = "MS", description = "The driver's request timeout.")
    private int timeoutMillis = 2000;

    @Option(
            names = "--server-pids",
            split = COMMA,
            splitSynopsisLabel = ",",
            paramLabel = "PID",
            description = "Read server CPU time from these local processes, not from the nodes' metrics.")
    private List<Long> serverPids = new ArrayList<>();

    @Mixin
    private LoginOptions login;

    ConnectionOptions toOptions(boolean workloadNeedsRequestIds) throws IOException {
        ClientMode driverMode = requestIds || workloadNeedsRequestIds ? ClientMode.REQUEST_IDS : ClientMode.DRIVER;
        return new ConnectionOptions(
                hosts.stream().map(host -> new InetSocketAddress(host, port)).toList(),
                datacenter,
                Set.copyOf(coordinators),
                nonReplicaRouting,
                rondoClient ? ClientMode.RONDO_CLIENT : driverMode,
                usesDirectConnections,
                Duration.ofMillis(timeoutMillis),
                serverPids,
                login.createConfigurer());
    }
}
