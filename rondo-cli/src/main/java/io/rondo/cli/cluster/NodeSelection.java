package io.rondo.cli.cluster;

import io.rondo.cli.CommandException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A group of exclusive options that select nodes. */
final class NodeSelection {
    @Option(
            names = {"--node", "--nodes"},
            split = ",",
            paramLabel = "N",
            description = "Node numbers, from 1.")
    private @Nullable List<Integer> numbers;

    @Option(names = "--zone", description = "All nodes of a zone, such as z1.")
    private @Nullable String zone;

    @Option(names = "--datacenter", description = "All nodes of a datacenter.")
    private @Nullable String datacenter;

    @Option(names = "--all", description = "All nodes.")
    private boolean isAll;

    List<LocalNode> select(LocalCluster cluster) {
        if (numbers != null) {
            return numbers.stream().distinct().map(cluster::getNode).toList();
        }
        List<LocalNode> nodes = cluster.getNodes().stream()
                .filter(node ->
                        isAll || node.zone().equals(zone) || node.datacenter().equals(datacenter))
                .toList();
        if (nodes.isEmpty()) {
            throw new CommandException(
                    "there is no node in " + (zone == null ? "datacenter " + datacenter : "zone " + zone));
        }
        return nodes;
    }
}
