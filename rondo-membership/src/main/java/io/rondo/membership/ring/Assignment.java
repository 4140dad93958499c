package io.rondo.membership.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.state.Move;
import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.NodeSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The replicas of each data range before and after a plan. */
record Assignment(List<NodeSet> current, List<NodeSet> goals) {
    /** The number of ranges of each node. */
    static Int2IntOpenHashMap countRanges(List<NodeSet> replicaSets) {
        Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
        replicaSets.forEach(replicas -> replicas.stream().forEach(nodeId -> counts.addTo(nodeId, 1)));
        return counts;
    }

    long countCopies() {
        return IntStream.range(0, goals.size())
                .mapToLong(range ->
                        Move.subtract(goals.get(range), current.get(range)).count())
                .sum();
    }

    /** The largest relative distance of one of {@code owners} from the mean of its zone. */
    double computeImbalance(List<Node> owners) {
        Int2IntOpenHashMap counts = countRanges(goals);
        Map<String, Double> means = owners.stream()
                .collect(Collectors.groupingBy(Node::getZone, Collectors.averagingInt(node -> counts.get(node.id()))));
        return owners.stream()
                .mapToDouble(node -> Math.abs(counts.get(node.id()) / requireNonNull(means.get(node.getZone())) - 1))
                .max()
                .orElseThrow();
    }
}
