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

    @Option(names = "--all", description = "All nodes.")
    private boolean isAll;

    List<LocalNode> select(LocalCluster cluster) {
        if (numbers != null) {
            return numbers.stream().distinct().map(cluster::getNode).toList();
        }
        List<LocalNode> nodes = cluster.getNodes().stream()
                .filter(node -> isAll || node.getZone().equals(zone))
                .toList();
        if (nodes.isEmpty()) {
            throw new CommandException("there is no node in zone " + zone);
        }
        return nodes;
    }
}
