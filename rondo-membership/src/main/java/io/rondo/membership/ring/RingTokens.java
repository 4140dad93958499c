package io.rondo.membership.ring;

import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.FailureDomains;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The tokens from which a driver's {@code NetworkTopologyStrategy} computes the true replicas. The replicas of a run of
 * equal ranges get neighbouring tokens at its end, so the driver's clockwise walk meets exactly those nodes. With one
 * replica in every zone the zones are independent rings, and a node needs a token only where its own run ends.
 *
 * <p>Tokens must be unique, so they lie up to 2<sup>23</sup> below the end of a range. Keys in that gap are routed as if
 * they were in the next range.
 */
public final class RingTokens {
    /** Cutting every run at this many points varies the first replica, to which some drivers send all requests. */
    private static final int MIN_RUN_COUNT = 16;

    private static final int NODE_ID_BITS = 20;

    private RingTokens() {}

    /** The tokens by node ID. Drivers are told only of the nodes in this map. */
    public static Map<Integer, List<Long>> compute(ClusterState state) {
        Ranges ranges = state.topology().ranges();
        Map<Address, Integer> newestNodeIds = new HashMap<>();
        state.nodes().forEach(node -> newestNodeIds.put(node.getAddress(), node.id()));
        // Drivers identify a node by its address, so a replaced node must not appear beside its replacement.
        Predicate<Node> isListed = node ->
                !node.getAddress().isVacated() && Objects.equals(newestNodeIds.get(node.getAddress()), node.id());
        BitSet holderIds = new BitSet();
        FailureDomains domains = FailureDomains.of(state.nodes());
        int zoneCount = FailureDomains.countDomains(state.nodes());
        Map<Integer, List<Long>> tokens = new TreeMap<>();
        for (int range = 0; range < ranges.dataRangeCount(); range++) {
            state.getReplicas(range).stream().forEach(holderIds::set);
            NodeSet replicas = getAdvertisedReplicas(state, range);
            NodeSet next = isFixedBoundary(range, ranges.dataRangeCount())
                    ? NodeSet.of()
                    : getAdvertisedReplicas(state, range + 1);
            if (replicas.equals(next)) {
                continue;
            }
            boolean areZonesIndependent =
                    isOnePerZone(state, replicas, domains, zoneCount) && isOnePerZone(state, next, domains, zoneCount);
            List<Node> nodes = replicas.stream()
                    .mapToObj(state::getNode)
                    .sorted(Comparator.comparing(domains::getDomain))
                    .toList();
            for (int index = 0; index < nodes.size(); index++) {
                Node node = nodes.get(index);
                if (isListed.test(node) && !(areZonesIndependent && next.contains(node.id()))) {
                    long rank = Math.floorMod((long) index + HashCommon.mix(range), nodes.size());
                    // A newer node precedes the stale token of the node from which it took the range.
                    long token = ranges.getLastToken(range) - (rank << NODE_ID_BITS) - node.id();
                    tokens.computeIfAbsent(node.id(), nodeId -> new ArrayList<>())
                            .add(token);
                }
            }
        }
        // Drivers drop a node without tokens. One that still serves ranges keeps a token at the start of the ring, with
        // almost no key.
        state.nodes().stream()
                .filter(node -> holderIds.get(node.id()) && node.state() != NodeState.REMOVING && isListed.test(node))
                .forEach(node -> tokens.putIfAbsent(node.id(), List.of(ranges.getFirstToken(0) + node.id())));
        return tokens;
    }

    /**
     * Drivers get the ring as it will be after a join, since the Java driver rereads tokens only when the set of nodes changes.
     * For the same reason a leaver keeps its ranges until it has lost them, unless a joiner takes them.
     */
    private static NodeSet getAdvertisedReplicas(ClusterState state, int range) {
        NodeSet replicas = state.getReplicas(range);
        NodeSet goal = state.plan().goals().get(range);
        return replicas.equals(goal)
                        || replicas.stream()
                                .allMatch(
                                        nodeId -> state.getNode(nodeId).state().isOwner())
                        || goal.stream()
                                .anyMatch(nodeId -> state.getNode(nodeId).state() == NodeState.JOINING)
                ? goal
                : replicas;
    }

    /** Whether every replica of {@code range} has a token at its end, whatever the next range's replicas are. */
    static boolean isFixedBoundary(int range, int dataRangeCount) {
        return (range + 1) % Math.max(1, dataRangeCount / MIN_RUN_COUNT) == 0;
    }

    private static boolean isOnePerZone(ClusterState state, NodeSet replicas, FailureDomains domains, int zoneCount) {
        return replicas.size() == zoneCount
                && replicas.size() == state.replicationFactor()
                && replicas.stream()
                                .mapToObj(nodeId -> domains.getDomain(state.getNode(nodeId)))
                                .distinct()
                                .count()
                        == zoneCount;
    }
}
