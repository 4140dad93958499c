package io.rondo.cli.cluster;

import io.rondo.cli.CommandException;
import io.rondo.server.fault.FaultPlan;
import io.rondo.server.fault.FaultRule;
import io.rondo.server.fault.LinkFault;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code rondo cluster} that change the fault file. Network faults affect only the traffic between nodes. */
abstract class FaultCommands {
    private static final double MAX_DELAY_MILLIS = 60_000;
    private static final double MAX_DISK_DELAY_MILLIS = 3_600_000;
    private static final double MAX_SKEW_MILLIS = 1e12;
    private static final double ALL_PERCENT = 100;

    @Command(name = "skew", description = "Sets the offset of nodes' clocks.")
    void skewClocks(
            @Mixin DirectoryOption directory,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(names = "--ms", required = true, paramLabel = "MILLIS", description = "Negative for a slow clock.")
                    double offsetMillis)
            throws IOException {
        checkRange("--ms", offsetMillis, -MAX_SKEW_MILLIS, MAX_SKEW_MILLIS);
        LocalCluster cluster = directory.openCluster();
        List<String> hosts = LocalCluster.getHosts(selection.select(cluster));
        cluster.updateFaults(plan -> plan.withClockOffset(hosts, toMicros(offsetMillis)));
    }

    @Command(
            name = "delay",
            description =
                    "Delays the traffic between zones, or all traffic of the selected nodes. Different delays add up.")
    void delayTraffic(
            @Mixin DirectoryOption directory,
            @ArgGroup @Nullable NodeSelection selection,
            @Option(
                            names = "--between",
                            split = ",",
                            paramLabel = "NAME",
                            description = "Only between these two zones or datacenters.")
                    @Nullable
                    List<String> pair,
            @Option(
                            names = "--rtt-ms",
                            required = true,
                            paramLabel = "MILLIS",
                            description = "Added to each round trip.")
                    double roundTripMillis,
            @Option(
                            names = "--jitter-ms",
                            defaultValue = "0",
                            paramLabel = "MILLIS",
                            description = "A random addition of up to this much.")
                    double jitterMillis)
            throws IOException {
        checkRange("--rtt-ms", roundTripMillis, 0, MAX_DELAY_MILLIS);
        checkRange("--jitter-ms", jitterMillis, 0, MAX_DELAY_MILLIS);
        LocalCluster cluster = directory.openCluster();
        LinkFault fault = new LinkFault(toMicros(roundTripMillis / 2), toMicros(jitterMillis / 2), 1);
        if (pair != null) {
            if (selection != null) {
                throw new CommandException("--between excludes a selection of nodes");
            }
            Set<String> zones = findZonePair(cluster, pair);
            cluster.updateFaults(plan ->
                    plan.withRule("delay " + zones, new FaultRule(FaultRule.Scope.BETWEEN_NAMED_ZONES, zones, fault)));
        } else if (selection == null) {
            cluster.updateFaults(
                    plan -> plan.withRule("delay", new FaultRule(FaultRule.Scope.BETWEEN_ZONES, Set.of(), fault)));
        } else {
            setNodeRules(cluster, "delay", selection.select(cluster), fault);
        }
    }

    @Command(name = "disk-delay", description = "Slows the disks of the selected nodes. A long delay freezes them.")
    void delayDisks(
            @Mixin DirectoryOption directory,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(
                            names = "--ms",
                            required = true,
                            paramLabel = "MILLIS",
                            description = "Added to each commit of the journal and each write of a flush.")
                    double delayMillis)
            throws IOException {
        checkRange("--ms", delayMillis, 0, MAX_DISK_DELAY_MILLIS);
        LocalCluster cluster = directory.openCluster();
        List<String> hosts = LocalCluster.getHosts(selection.select(cluster));
        cluster.updateFaults(plan -> plan.withDiskDelay(hosts, toMicros(delayMillis)));
    }

    @Command(
            name = "loss",
            description = "Drops a share of the frames between all nodes, or to and from the selected ones.")
    void dropTraffic(
            @Mixin DirectoryOption directory,
            @ArgGroup @Nullable NodeSelection selection,
            @Option(names = "--percent", required = true, description = "In each direction.") double percent)
            throws IOException {
        checkRange("--percent", percent, 0, ALL_PERCENT);
        LocalCluster cluster = directory.openCluster();
        LinkFault fault = new LinkFault(0, 0, 1 - percent / ALL_PERCENT);
        if (selection == null) {
            cluster.updateFaults(
                    plan -> plan.withRule("loss", new FaultRule(FaultRule.Scope.EVERYWHERE, Set.of(), fault)));
        } else {
            setNodeRules(cluster, "loss", selection.select(cluster), fault);
        }
    }

    @Command(
            name = "partition",
            description = "Cuts the selected nodes off from the others. Partitions add up until 'heal'.")
    void partitionNodes(
            @Mixin DirectoryOption directory,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(names = "--one-way", description = "Lose only what the selected nodes send.") boolean isOneWay)
            throws IOException {
        LocalCluster cluster = directory.openCluster();
        Set<String> hosts = new TreeSet<>(LocalCluster.getHosts(selection.select(cluster)));
        FaultRule.Scope scope = isOneWay ? FaultRule.Scope.FROM_HOSTS : FaultRule.Scope.TO_AND_FROM_HOSTS;
        cluster.updateFaults(
                plan -> plan.withRule("partition " + hosts, new FaultRule(scope, hosts, new LinkFault(0, 0, 0))));
    }

    @Command(
            name = "disconnect",
            description = "Cuts the links among the selected nodes. Each still reaches all others.")
    void disconnectNodes(@Mixin DirectoryOption directory, @ArgGroup(multiplicity = "1") NodeSelection selection)
            throws IOException {
        LocalCluster cluster = directory.openCluster();
        Set<String> hosts = new TreeSet<>(LocalCluster.getHosts(selection.select(cluster)));
        FaultRule rule = new FaultRule(FaultRule.Scope.AMONG_HOSTS, hosts, new LinkFault(0, 0, 0));
        cluster.updateFaults(plan -> plan.withRule("disconnect " + hosts, rule));
    }

    @Command(name = "heal", description = "Ends partitions, delays, loss and skew.")
    void healCluster(@Mixin DirectoryOption directory) throws IOException {
        directory.openCluster().updateFaults(_ -> FaultPlan.NONE);
    }

    private static Set<String> findZonePair(LocalCluster cluster, List<String> names) {
        Set<String> zones = new TreeSet<>();
        Set<String> knownNames = new TreeSet<>();
        for (LocalNode node : cluster.getNodes()) {
            knownNames.addAll(List.of(node.zone(), node.datacenter()));
            if (names.contains(node.zone()) || names.contains(node.datacenter())) {
                zones.add(node.zone());
            }
        }
        if (names.size() != 2 || zones.size() != 2 || !knownNames.containsAll(names)) {
            throw new CommandException("--between must be two zones or two datacenters of %s: %s"
                    .formatted(knownNames, String.join(",", names)));
        }
        return zones;
    }

    private static void setNodeRules(LocalCluster cluster, String name, List<LocalNode> nodes, LinkFault fault)
            throws IOException {
        cluster.updateFaults(plan -> {
            FaultPlan result = plan;
            for (String host : LocalCluster.getHosts(nodes)) {
                result = result.withRule(
                        name + " " + host, new FaultRule(FaultRule.Scope.TO_AND_FROM_HOSTS, Set.of(host), fault));
            }
            return result;
        });
    }

    private static void checkRange(String option, double value, double min, double max) {
        if (!(value >= min && value <= max)) {
            throw new CommandException("%s must be from %.0f to %.0f: %s".formatted(option, min, max, value));
        }
    }

    private static long toMicros(double millis) {
        return Math.round(millis * 1000);
    }
}
