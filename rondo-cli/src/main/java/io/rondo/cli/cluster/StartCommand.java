package io.rondo.cli.cluster;

import io.netty.util.NetUtil;
import io.rondo.cli.CommandException;
import io.rondo.cli.admin.RingOptions;
import io.rondo.server.admin.InitRequest;
import io.rondo.server.config.Addresses;
import io.rondo.server.config.ConfigValues;
import io.rondo.server.config.NodeConfig;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates a local cluster, or starts an existing one again. */
@Command(
        name = "start",
        description = {
            "Starts nodes on consecutive loopback addresses, in zones z1, z2 and z3, and returns when all serve.",
            "An existing cluster keeps its data, and each option that is not given again."
        })
final class StartCommand implements Callable<Integer> {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final String DEFAULT_BASE_ADDRESS = "127.0.0.1";

    @Mixin
    private DirectoryOption directory;

    @Mixin
    private RingOptions ring;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The number of nodes. Default: " + DEFAULT_NODE_COUNT + ".")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--base-address",
            paramLabel = "ADDRESS",
            description = "The address of node 1. Default: " + DEFAULT_BASE_ADDRESS + ".")
    private @Nullable String baseAddress;

    @Option(
            names = "--datacenters",
            split = ",",
            paramLabel = "NAME",
            description =
                    "One name for all nodes, or one for each replica, which the nodes take in rotation. Default: dc1.")
    private List<String> datacenters = new ArrayList<>();

    @Option(names = "--cpus-per-node", paramLabel = "N", description = "Pin each node to this many CPUs.")
    private @Nullable Integer cpusPerNode;

    @Option(names = "--first-cpu", paramLabel = "INDEX", description = "The first CPU of node 1. Default: 0.")
    private @Nullable Integer firstCpu;

    @Option(names = "--profile", description = "'small' packs hundreds of nodes on one machine.")
    private @Nullable Profile profile;

    @Option(names = "--tls", description = "Require TLS and login, with certificates in the subdirectory 'tls'.")
    private boolean hasTls;

    @Option(names = "--loops", paramLabel = "N", description = "Event loops in each node.")
    private @Nullable Integer loopCount;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option, as --jvm-option=-Xmx8g.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A key of each node's configuration.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterLayout layout =
                createLayout(LocalCluster.findLayout(directory.getPath()).orElse(null));
        InitRequest initRequest = ring.createRequest(
                layout.nodeNumbers().stream().map(layout::getHost).toList());
        LocalCluster cluster = LocalCluster.create(
                directory.getPath(), layout, spec.commandLine().getErr());
        List<LocalNode> nodes = cluster.getNodes();
        List<LocalNode> stoppedNodes = new ArrayList<>();
        for (LocalNode node : nodes) {
            if (!node.getProcess().isAlive()) {
                stoppedNodes.add(node);
            }
        }
        try {
            cluster.sendSignal("CONT", nodes);
            cluster.start(nodes);
            cluster.waitUntil(nodes, _ -> true, "listen");
            initializeOnce(cluster, initRequest);
            cluster.waitUntil(cluster.getNodes(), NodeStatus::isHealthy, "serve");
        } catch (IOException | CommandException e) {
            cluster.kill(stoppedNodes);
            throw e;
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "%d nodes serve CQL on port %d in datacenter %s: %s%n",
                        cluster.getNodes().size(),
                        Addresses.CLIENT_PORT,
                        nodes.stream().map(LocalNode::datacenter).distinct().collect(Collectors.joining(", ")),
                        String.join(",", LocalCluster.getHosts(cluster.getNodes())));
        return CommandLine.ExitCode.OK;
    }

    /** Wiped nodes must rejoin, and never found a second cluster. */
    private static void initializeOnce(LocalCluster cluster, InitRequest request) throws IOException {
        for (LocalNode node : cluster.getNodes()) {
            if (cluster.getClient()
                    .findNodeStatus(node.getAdminAddress())
                    .filter(status -> status.nodeId() != 0)
                    .isPresent()) {
                return;
            }
        }
        cluster.getClient().runOperation(cluster.getNodes().getFirst().getAdminAddress(), "init", request);
    }

    private ClusterLayout createLayout(@Nullable ClusterLayout existing) {
        ClusterLayout base = existing == null ? createNewLayout() : existing;
        if (nodeCount != null && nodeCount != base.nodeNumbers().size()) {
            throw new CommandException(
                    "--nodes is %d, but the existing cluster has %d; use 'rondo cluster add' or 'remove'"
                            .formatted(nodeCount, base.nodeNumbers().size()));
        }
        if (baseAddress != null && !baseAddress.equals(base.baseAddress())) {
            throw new CommandException(
                    "--base-address is %s, but the existing cluster has %s; use another --dir, or delete %s with its data"
                            .formatted(baseAddress, base.baseAddress(), directory.getPath()));
        }
        if (!datacenters.isEmpty() && !datacenters.equals(base.datacenters())) {
            throw new CommandException(
                    "--datacenters is %s, but the existing cluster was created with others; use another --dir"
                            .formatted(String.join(",", datacenters)));
        }
        int count = base.nodeNumbers().size();
        int cpuCount = Objects.requireNonNullElse(cpusPerNode, base.cpusPerNode());
        Profile selectedProfile = Objects.requireNonNullElse(profile, base.profile());
        Map<String, String> allSettings = new TreeMap<>(base.settings());
        if (existing == null || selectedProfile != base.profile()) {
            allSettings = new TreeMap<>(selectedProfile.getSettings(count, cpuCount));
            // The data directories fix the loop count.
            Optional.ofNullable(base.settings().get("loop_count"))
                    .ifPresent(value -> settings.putIfAbsent("loop_count", value));
        }
        allSettings.putAll(settings);
        if (loopCount != null) {
            allSettings.put("loop_count", loopCount.toString());
        }
        ClusterLayout layout = new ClusterLayout(
                base.baseAddress(),
                base.nodeNumbers(),
                base.lastNodeNumber(),
                base.datacenters(),
                base.hasTls() || hasTls,
                selectedProfile,
                cpuCount,
                Objects.requireNonNullElse(firstCpu, base.firstCpu()),
                jvmOptions.isEmpty() ? base.jvmOptions() : jvmOptions,
                allSettings);
        validate(layout);
        return layout;
    }

    private ClusterLayout createNewLayout() {
        int count = Objects.requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT);
        String address = Objects.requireNonNullElse(baseAddress, DEFAULT_BASE_ADDRESS);
        ClusterLayout.checkNodeCount(count);
        if (!NetUtil.isValidIpV4Address(address) || !address.startsWith("127.")) {
            throw new CommandException("--base-address must be an address in 127.0.0.0/8: " + address);
        }
        int replicationFactor = ring.createRequest(List.of()).replicationFactor();
        if (datacenters.size() > 1
                && (datacenters.size() != replicationFactor
                        || Set.copyOf(datacenters).size() != replicationFactor
                        || count < replicationFactor)) {
            throw new CommandException(
                    "--datacenters must be one name, or %d different ones with a node in each, as the replication factor is %<d: %s"
                            .formatted(replicationFactor, String.join(",", datacenters)));
        }
        return new ClusterLayout(address, List.of(), 0, datacenters, false, Profile.DEFAULT, 0, 0, List.of(), Map.of())
                .addNodes(count);
    }

    /** Refuses a bad option before it is saved. */
    private static void validate(ClusterLayout layout) {
        if (layout.cpusPerNode() < 0 || layout.firstCpu() < 0) {
            throw new CommandException("--cpus-per-node and --first-cpu must not be negative");
        }
        checkSettings(layout.settings());
        layout.datacenters().forEach(datacenter -> checkSettings(Map.of("datacenter", datacenter)));
    }

    static void checkSettings(Map<String, String> settings) {
        ConfigValues values = new ConfigValues();
        settings.forEach(values::override);
        values.override("zone", "z1");
        values.override("data_directory", "data");
        NodeConfig.parse(values);
    }
}
