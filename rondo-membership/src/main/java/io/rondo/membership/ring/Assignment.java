package io.rondo.membership.ring;

import io.rondo.membership.state.Move;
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

    /** The largest relative distance of one of {@code owners} from its share of its zone's replicas. */
    double computeImbalance(List<Owner> owners) {
        Int2IntOpenHashMap counts = countRanges(goals);
        return owners.stream().collect(Collectors.groupingBy(Owner::zone)).values().stream()
                .flatMap(zone -> new ZoneQuota(
                                zone,
                                zone.stream()
                                        .mapToInt(owner -> counts.get(owner.id()))
                                        .sum(),
                                goals.size())
                        .computeShares().int2DoubleEntrySet().stream())
                .mapToDouble(share -> Math.abs(counts.get(share.getIntKey()) / share.getDoubleValue() - 1))
                .max()
                .orElseThrow();
    }

    /** This assignment after {@link LoopBalancer}. No zone of {@code owners} may have two replicas of a range. */
    Assignment balanceLoops(List<Owner> owners) {
        int zoneCount = (int) owners.stream().map(Owner::zone).distinct().count();
        List<int[]> ownersByZone = owners.stream()
                .collect(Collectors.groupingBy(Owner::zone, Collectors.toMap(Owner::id, Owner::weight)))
                .values()
                .stream()
                .map(weightsByNode -> balanceZone(weightsByNode, zoneCount))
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

    private int[] balanceZone(Map<Integer, Double> weightsByNode, int zoneCount) {
        Set<Integer> nodeIds = weightsByNode.keySet();
        int[] plannedOwners = goals.stream()
                .mapToInt(replicas -> findOwner(replicas, nodeIds))
                .toArray();
        int[] currentOwners = IntStream.range(0, goals.size())
                .map(range -> current.get(range).contains(plannedOwners[range])
                        ? plannedOwners[range]
                        : findOwner(current.get(range), nodeIds))
                .toArray();
        return LoopBalancer.balanceOwners(currentOwners, plannedOwners, weightsByNode, zoneCount);
    }

    private static int findOwner(NodeSet replicas, Set<Integer> nodeIds) {
        return replicas.stream().filter(nodeIds::contains).findFirst().orElse(LoopBalancer.NO_OWNER);
    }
}
