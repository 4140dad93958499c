package io.rondo.cli.cluster;

import io.rondo.cli.CommandException;
import io.rondo.cli.Table;
import io.rondo.server.format.Json;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The subcommands of {@code rondo cluster} that act on processes. */
@Command(
        name = "cluster",
        description = "Runs a cluster of local processes, and injects faults into it.",
        subcommands = StartCommand.class)
public final class ClusterCommand extends FaultCommands {
    /**
     * A line of {@code cluster status}.
     *
     * @param pid null if the node is down
     */
    private record NodeReport(
            int node,
            String address,
            String datacenter,
            String zone,
            @Nullable Long pid,
            String state) {}

    @Spec
    private CommandSpec spec;

    @Command(name = "stop", description = "Stops all nodes gracefully, and keeps their data.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        cluster.stop(cluster.getNodes());
    }

    @Command(name = "status", description = "Shows the state of each node's process.")
    void printStatus(
            @Mixin DirectoryOption directory, @Option(names = "--json", description = "Print JSON.") boolean isJson)
            throws IOException {
        LocalCluster cluster = directory.openCluster();
        List<NodeReport> reports = new ArrayList<>();
        for (LocalNode node : cluster.getNodes()) {
            Long pid = node.getProcess().findPid().stream().boxed().findFirst().orElse(null);
            String state = pid == null ? "down" : describeLiveNode(cluster, node);
            reports.add(new NodeReport(node.number(), node.host(), node.datacenter(), node.zone(), pid, state));
        }
        if (isJson) {
            spec.commandLine().getOut().println(Json.format(Map.of("nodes", reports)));
            return;
        }
        Table table = new Table("NODE", "ADDRESS", "ZONE", "PID", "STATE", "DATACENTER");
        reports.forEach(report -> table.addRow(
                report.node(),
                report.address(),
                report.zone(),
                Objects.toString(report.pid(), "-"),
                report.state(),
                report.datacenter()));
        table.print(spec.commandLine().getOut());
    }

    @Command(name = "add", description = "Starts new nodes, and returns when the ranges have moved.")
    void addNodes(
            @Mixin DirectoryOption directory,
            @Option(names = "--nodes", defaultValue = "1", paramLabel = "N", description = "The number of new nodes.")
                    int count,
            @Option(
                            names = "--set",
                            paramLabel = "KEY=VALUE",
                            description = "A key of the new nodes' configuration, such as weight.")
                    @Nullable
                    Map<String, String> overrides,
            @Option(
                            names = "--replace",
                            paramLabel = "N",
                            description = "The node, live or dead, that one new node replaces.")
                    @Nullable
                    Integer replacedNumber)
            throws IOException, InterruptedException {
        ClusterLayout.checkNodeCount(count);
        if (replacedNumber != null && count != 1) {
            throw new CommandException("--nodes must be 1 with --replace: " + count);
        }
        Map<String, String> settings = Objects.requireNonNullElse(overrides, Map.of());
        StartCommand.checkSettings(settings);
        LocalCluster cluster = directory.openCluster();
        List<LocalNode> added = replacedNumber == null
                ? cluster.add(count, settings)
                : cluster.replace(cluster.getNode(replacedNumber), settings);
        spec.commandLine().getOut().println("Added " + String.join(",", LocalCluster.getHosts(added)));
    }

    @Command(
            name = "remove",
            description = "Decommissions live nodes or removes dead ones, and returns when the ranges have moved.")
    void removeNodes(@Mixin DirectoryOption directory, @ArgGroup(multiplicity = "1") NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        List<LocalNode> nodes = selection.select(cluster);
        cluster.remove(nodes);
        spec.commandLine().getOut().println("Removed " + String.join(",", LocalCluster.getHosts(nodes)));
    }

    @Command(name = "kill", description = "Sends SIGKILL.")
    void killNodes(
            @Mixin DirectoryOption directory,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(names = "--reboot", description = "Also delete the nodes' disk markers, as a reboot does.")
                    boolean isReboot)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        List<LocalNode> nodes = selection.select(cluster);
        cluster.kill(nodes);
        if (isReboot) {
            for (LocalNode node : nodes) {
                node.deleteDiskMarker();
            }
        }
    }

    @Command(name = "pause", description = "Sends SIGSTOP.")
    void pauseNodes(@Mixin DirectoryOption directory, @ArgGroup(multiplicity = "1") NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        cluster.sendSignal("STOP", selection.select(cluster));
    }

    @Command(name = "resume", description = "Sends SIGCONT.")
    void resumeNodes(@Mixin DirectoryOption directory, @ArgGroup(multiplicity = "1") NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        cluster.sendSignal("CONT", selection.select(cluster));
        cluster.reloadFaults(selection.select(cluster));
    }

    @Command(
            name = "restart",
            description = "Kills nodes that are alive, starts them again, and returns when they accept clients.")
    void restartNodes(
            @Mixin DirectoryOption directory,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(names = "--graceful", description = "Send SIGTERM instead of SIGKILL.") boolean isGraceful,
            @Option(names = "--no-wait", description = "Return once the processes have started.") boolean isImmediate)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        List<LocalNode> nodes = selection.select(cluster);
        if (isGraceful) {
            cluster.stop(nodes);
        } else {
            cluster.kill(nodes);
        }
        cluster.start(nodes);
        if (!isImmediate) {
            cluster.waitUntil(nodes, status -> status.phase() == NodeStatus.Phase.SERVING, "serve");
        }
    }

    @Command(
            name = "wipe",
            description = "Kills nodes and erases their data. After 'restart' they rejoin as new nodes.")
    void wipeNodes(@Mixin DirectoryOption directory, @ArgGroup(multiplicity = "1") NodeSelection selection)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        cluster.kill(selection.select(cluster));
        for (LocalNode node : selection.select(cluster)) {
            node.eraseData();
        }
    }

    @Command(
            name = "set-address",
            description = "Kills nodes, and gives them other addresses for their next 'restart'.")
    void setAddresses(
            @Mixin DirectoryOption directory,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(
                            names = "--addresses",
                            required = true,
                            split = ",",
                            paramLabel = "ADDRESS",
                            description = "One loopback address for each selected node.")
                    List<InetAddress> addresses)
            throws IOException, InterruptedException {
        LocalCluster cluster = directory.openCluster();
        List<LocalNode> nodes = selection.select(cluster);
        List<String> hosts = addresses.stream().map(InetAddress::getHostAddress).toList();
        if (hosts.size() != nodes.size() || !addresses.stream().allMatch(InetAddress::isLoopbackAddress)) {
            throw new CommandException("--addresses must be " + nodes.size() + " loopback addresses: " + hosts);
        }
        cluster.setHosts(nodes, hosts);
    }

    private static String describeLiveNode(LocalCluster cluster, LocalNode node) throws IOException {
        if (node.getProcess().isPaused()) {
            return "paused";
        }
        return cluster.getClient()
                .findNodeStatus(node.getAdminAddress())
                .map(status -> status.phase().name().toLowerCase(Locale.ROOT))
                .orElse("starting");
    }
}
