package io.rondo.membership.ring;

import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.NodeSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jgrapht.Graph;
import org.jgrapht.alg.flow.mincost.CapacityScalingMinimumCostFlow;
import org.jgrapht.alg.flow.mincost.MinimumCostFlowProblem.MinimumCostFlowProblemImpl;
import org.jgrapht.graph.DefaultDirectedWeightedGraph;
import org.jgrapht.graph.DefaultWeightedEdge;

/**
 * The fewest copies that any planner needs, as a minimum-cost flow. Replicas flow from each group of ranges with the same
 * old replicas, through the zones, to the nodes. A node that is not an old replica costs one copy.
 */
final class MinimumCopies {
    private static final String SINK = "sink";

    private record Bounds(int lower, int upper) {}

    private record GroupInZone(NodeSet group, String zone) {}

    private final Graph<Object, DefaultWeightedEdge> graph =
            new DefaultDirectedWeightedGraph<>(DefaultWeightedEdge.class);
    private final Map<DefaultWeightedEdge, Bounds> bounds = new HashMap<>();
    private final Map<Object, Integer> supplies = new HashMap<>();

    private MinimumCopies() {}

    /** The minimum that follows the zone rules, and leaves each of {@code nodes} within {@code tolerance} of its quota. */
    static long compute(PlannedRing before, List<Node> nodes, double tolerance) {
        MinimumCopies flow = new MinimumCopies();
        Map<String, List<Node>> zones = nodes.stream().collect(Collectors.groupingBy(Node::getZone));
        int replicaCount = Math.min(before.replicationFactor(), nodes.size());
        int minPerZone = zones.size() <= replicaCount ? 1 : 0;
        int maxPerZone = IntStream.rangeClosed(1, replicaCount)
                .filter(limit -> zones.values().stream()
                                .mapToInt(zone -> Math.min(limit, zone.size()))
                                .sum()
                        >= replicaCount)
                .findFirst()
                .orElseThrow();
        before.getDataGoals().stream()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.summingInt(_ -> 1)))
                .forEach((group, rangeCount) -> {
                    flow.supplies.put(group, replicaCount * rangeCount);
                    zones.forEach((zone, members) -> {
                        GroupInZone vertex = new GroupInZone(group, zone);
                        flow.addEdge(group, vertex, new Bounds(minPerZone * rangeCount, maxPerZone * rangeCount), 0);
                        for (Node node : members) {
                            flow.addEdge(
                                    vertex, node.id(), new Bounds(0, rangeCount), group.contains(node.id()) ? 0 : 1);
                        }
                    });
                });
        new ZoneRules(Owner.listOwners(nodes), before.replicationFactor())
                .computeQuotas(PlannedRing.RANGE_COUNT, new Int2IntOpenHashMap())
                .forEach((nodeId, quota) -> {
                    int slack = (int) (tolerance * quota);
                    flow.addEdge(nodeId, SINK, new Bounds(quota - slack, quota + slack), 0);
                });
        flow.supplies.put(SINK, -replicaCount * PlannedRing.RANGE_COUNT);
        return flow.computeCost();
    }

    private void addEdge(Object source, Object target, Bounds edgeBounds, int cost) {
        graph.addVertex(source);
        graph.addVertex(target);
        DefaultWeightedEdge edge = graph.addEdge(source, target);
        graph.setEdgeWeight(edge, cost);
        bounds.put(edge, edgeBounds);
    }

    private long computeCost() {
        return Math.round(new CapacityScalingMinimumCostFlow<Object, DefaultWeightedEdge>()
                .getMinimumCostFlow(new MinimumCostFlowProblemImpl<>(
                        graph,
                        vertex -> supplies.getOrDefault(vertex, 0),
                        edge -> bounds.get(edge).upper(),
                        edge -> bounds.get(edge).lower()))
                .getCost());
    }
}
