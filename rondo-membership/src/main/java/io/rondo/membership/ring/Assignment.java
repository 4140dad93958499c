package io.rondo.membership.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.state.Move;
import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.NodeSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** This assignment after {@link LoopBalancer}. No zone of {@code owners} may have two replicas of a range. */
    Assignment balanceLoops(List<Node> owners) {
        int zoneCount = (int) owners.stream().map(Node::getZone).distinct().count();
        List<int[]> ownersByZone = owners.stream()
                .collect(Collectors.groupingBy(Node::getZone, Collectors.mapping(Node::id, Collectors.toSet())))
                .values()
                .stream()
                .map(nodeIds -> balanceZone(nodeIds, zoneCount))
                .toList();
        return new Assignment(
                current,
                IntStream.range(0, goals.size())
                        .mapToObj(range -> NodeSet.of(ownersByZone.stream()
                                .mapToInt(nodeIds -> nodeIds[range])
                                .filter(nodeId -> nodeId != LoopBalancer.NO_OWNER)
                                .toArray()))
                        .toList());
    }

    private int[] balanceZone(Set<Integer> nodeIds, int zoneCount) {
        int[] plannedOwners = goals.stream()
                .mapToInt(replicas -> findOwner(replicas, nodeIds))
                .toArray();
        int[] currentOwners = IntStream.range(0, goals.size())
                .map(range -> current.get(range).contains(plannedOwners[range])
                        ? plannedOwners[range]
                        : findOwner(current.get(range), nodeIds))
                .toArray();
        return LoopBalancer.balanceOwners(currentOwners, plannedOwners, zoneCount);
    }

    private static int findOwner(NodeSet replicas, Set<Integer> nodeIds) {
        return replicas.stream().filter(nodeIds::contains).findFirst().orElse(LoopBalancer.NO_OWNER);
    }
}
