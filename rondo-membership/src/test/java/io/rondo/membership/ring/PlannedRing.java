package io.rondo.membership.ring;

import static io.rondo.membership.fake.FakeCluster.describeNode;

import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import io.rondo.membership.state.Plan;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes and goals of a cluster whose moves have all finished. */
record PlannedRing(List<Node> nodes, int replicationFactor, List<NodeSet> goals) {
    static final int RANGE_COUNT = 4096;

    static PlannedRing create(int nodeCount, int zoneCount, int replicationFactor) {
        return new PlannedRing(List.of(), replicationFactor, Collections.nCopies(RANGE_COUNT + 1, NodeSet.of()))
                .addNodes(nodeCount, zoneCount);
    }

    /** Adds nodes with zones in rotation. */
    PlannedRing addNodes(int count, int zoneCount) {
        int firstId = nodes.isEmpty() ? 1 : nodes.getLast().id() + 1;
        Stream<Node> added = IntStream.range(firstId, firstId + count)
                .mapToObj(nodeId -> new Node(
                        nodeId,
                        new UUID(0, nodeId),
                        new NodeDescriptor(new Address("host" + nodeId, 7000), 9042, 9180, "z" + nodeId % zoneCount),
                        NodeState.ACTIVE));
        return replan(Stream.concat(nodes.stream(), added).toList());
    }

    /** Replans with the descriptors that {@code change} gives the nodes. */
    PlannedRing withDescriptors(Function<Node, NodeDescriptor> change) {
        return replan(nodes.stream()
                .map(node -> node.withDescriptor(change.apply(node)))
                .toList());
    }

    PlannedRing withWeights(IntToDoubleFunction getWeight) {
        return withDescriptors(
                node -> describeNode(node.getAddress(), "dc1", node.getZone(), getWeight.applyAsDouble(node.id())));
    }

    PlannedRing removeNode(int nodeId) {
        return replan(nodes.stream().filter(node -> node.id() != nodeId).toList());
    }

    PlannedRing replan(List<Node> newNodes) {
        return new PlannedRing(
                newNodes,
                replicationFactor,
                RingPlanner.computeGoals(Owner.listOwners(newNodes), replicationFactor, goals));
    }

    List<NodeSet> getDataGoals() {
        return goals.subList(0, RANGE_COUNT);
    }

    Map<Integer, Long> countRanges() {
        return getDataGoals().stream()
                .flatMap(replicas -> replicas.stream().boxed())
                .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));
    }

    ClusterState toState() {
        Topology topology = new Topology(
                1,
                new Ranges(RANGE_COUNT),
                goals.stream()
                        .map(replicas -> Placement.createStable(1, replicas))
                        .toList());
        return new ClusterState(
                new UUID(0, 0),
                replicationFactor,
                nodes.getLast().id() + 1,
                nodes,
                List.of(),
                topology,
                new Plan(goals, 0, 0));
    }
}
