package io.rondo.membership.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.NodeSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns ranges to nodes, balanced and with few moves from the current assignment. A node receives consecutive ranges
 * until its quota is full, which keeps its peers and tokens few.
 */
public final class RingPlanner {
    private static final int METADATA_REPLICA_COUNT = 5;
    private static final int SMALL_METADATA_REPLICA_COUNT = 3;

    /**
     * How far from its quota a node may stay. Unless every zone has one replica, the peers of a leaving node cannot take
     * its ranges, and exact balance would copy much more than that node held.
     */
    private static final double QUOTA_TOLERANCE = 0.045;

    /** The end of a path on which {@code nodeId} takes {@code range} from the previous node. */
    private record Hop(@Nullable Hop previous, int nodeId, int range) {
        boolean usesRange(int other) {
            return range == other || (previous != null && previous.usesRange(other));
        }
    }

    private final List<NodeSet> current;
    private final ZoneRules rules;
    private final List<List<Integer>> assignment = new ArrayList<>();
    /** The quota of each owner minus the ranges assigned to it. */
    private final Map<Integer, Integer> deficits;

    private final Int2IntOpenHashMap tolerances = new Int2IntOpenHashMap();
    /** The nodes that have received a range in this plan and still need more. */
    private final Set<Integer> activeReceivers = new LinkedHashSet<>();

    private RingPlanner(List<Node> owners, int replicationFactor, List<NodeSet> current) {
        this.current = current;
        this.rules = new ZoneRules(owners, replicationFactor);
        Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
        current.forEach(replicas -> replicas.stream().forEach(nodeId -> counts.addTo(nodeId, 1)));
        this.deficits = rules.computeQuotas(current.size(), counts);
        if (!rules.areZonesIndependent()) {
            deficits.forEach((nodeId, quota) -> tolerances.put(nodeId.intValue(), (int) (QUOTA_TOLERANCE * quota)));
        }
        deficits.replaceAll((nodeId, quota) -> quota - counts.get(nodeId.intValue()));
    }

    /**
     * The replicas of every range on {@code owners}.
     *
     * @param current indexed by range, with the metadata range last. Its sets are empty in a new cluster.
     */
    public static List<NodeSet> computeGoals(List<Node> owners, int replicationFactor, List<NodeSet> current) {
        RingPlanner planner = new RingPlanner(owners, replicationFactor, current.subList(0, current.size() - 1));
        planner.keepValidReplicas();
        planner.fillVacancies();
        planner.transferSurplus(false);
        planner.transferSurplus(true);
        planner.relaySurplus();
        List<NodeSet> goals = new ArrayList<>();
        planner.assignment.forEach(replicas -> goals.add(toNodeSet(replicas)));
        goals.add(selectMetadataReplicas(owners, replicationFactor, current.getLast()));
        return List.copyOf(goals);
    }

    /** Drops replicas that are leaving or break the zone rules; of those that share a zone, one with a surplus. */
    private void keepValidReplicas() {
        Set<Integer> donors = new HashSet<>();
        Comparator<Integer> keepOrder = Comparator.<Integer, Boolean>comparing(
                        nodeId -> donors.contains(nodeId) && getDeficit(nodeId) < 0)
                .thenComparingInt(nodeId -> -getDeficit(nodeId));
        for (NodeSet replicas : current) {
            List<Integer> kept = new ArrayList<>();
            for (int nodeId : replicas.stream()
                    .boxed()
                    .filter(deficits::containsKey)
                    .sorted(keepOrder)
                    .toList()) {
                if (rules.canAdd(kept, nodeId)) {
                    kept.add(nodeId);
                } else {
                    donors.add(nodeId);
                    deficits.merge(nodeId, 1, Integer::sum);
                }
            }
            assignment.add(kept);
        }
    }

    private void fillVacancies() {
        for (List<Integer> replicas : assignment) {
            while (replicas.size() < rules.getReplicaCount()) {
                addReplica(replicas, requireNonNull(findReceiver(replicas)));
            }
        }
    }

    /**
     * Moves ranges from nodes above their quota to nodes below it. Donors first keep the ranges at which they have
     * tokens, because the Java driver reads the tokens of a new node but not the changed tokens of the others.
     */
    private void transferSurplus(boolean mayMoveTokens) {
        for (int range = 0; range < assignment.size(); range++) {
            List<Integer> replicas = assignment.get(range);
            for (Integer donor : List.copyOf(replicas)) {
                if (getDeficit(donor) >= 0 || (!mayMoveTokens && hasToken(donor, range))) {
                    continue;
                }
                Integer receiver = findReceiver(copyWithout(replicas, donor));
                if (receiver != null && shouldTransfer(donor, receiver)) {
                    replaceReplica(replicas, donor, receiver);
                }
            }
        }
    }

    /**
     * Where the zone rules allow no direct transfer, as from a donor whose ranges all have a replica in the receiver's
     * zone, each node on a path takes one range and gives another.
     */
    private void relaySurplus() {
        for (Hop last = findRelayPath(); last != null; last = findRelayPath()) {
            for (Hop hop = last; hop.previous != null; hop = hop.previous) {
                replaceReplica(assignment.get(hop.range), hop.previous.nodeId, hop.nodeId);
            }
        }
    }

    private @Nullable Hop findRelayPath() {
        Hop path = findPath(this::isOutsideTolerance, receiver -> true);
        return path != null || deficits.keySet().stream().noneMatch(this::isOutsideTolerance)
                ? path
                : findPath(donor -> true, this::isOutsideTolerance);
    }

    /** A shortest path, over distinct ranges, from a node with a surplus to a node with a deficit. */
    private @Nullable Hop findPath(IntPredicate donorFilter, IntPredicate receiverFilter) {
        ArrayDeque<Hop> queue = new ArrayDeque<>();
        Set<Integer> unvisited = new LinkedHashSet<>();
        for (int nodeId : deficits.keySet()) {
            if (getDeficit(nodeId) < 0 && donorFilter.test(nodeId)) {
                queue.add(new Hop(null, nodeId, -1));
            } else {
                unvisited.add(nodeId);
            }
        }
        while (!queue.isEmpty() && !unvisited.isEmpty()) {
            Hop hop = queue.remove();
            Set<List<Integer>> triedSets = new HashSet<>();
            for (int range = 0; range < assignment.size(); range++) {
                List<Integer> replicas = assignment.get(range);
                if (!replicas.contains(hop.nodeId) || hop.usesRange(range) || !triedSets.add(replicas)) {
                    continue;
                }
                List<Integer> others = copyWithout(replicas, hop.nodeId);
                for (int nodeId : unvisited.stream()
                        .filter(next -> rules.canAdd(others, next))
                        .toList()) {
                    unvisited.remove(nodeId);
                    queue.add(new Hop(hop, nodeId, range));
                    if (getDeficit(nodeId) > 0 && receiverFilter.test(nodeId)) {
                        return queue.getLast();
                    }
                }
            }
        }
        return null;
    }

    private boolean shouldTransfer(int donor, int receiver) {
        return getDeficit(donor) < 0
                && getDeficit(receiver) > 0
                && (isOutsideTolerance(donor) || isOutsideTolerance(receiver));
    }

    private boolean isOutsideTolerance(int nodeId) {
        return Math.abs(getDeficit(nodeId)) > tolerances.get(nodeId);
    }

    private static List<Integer> copyWithout(List<Integer> replicas, int nodeId) {
        return replicas.stream().filter(replica -> replica != nodeId).toList();
    }

    private void replaceReplica(List<Integer> replicas, Integer donor, int receiver) {
        replicas.remove(donor);
        deficits.merge(donor, 1, Integer::sum);
        addReplica(replicas, receiver);
    }

    private boolean hasToken(int nodeId, int range) {
        return current.get(range).contains(nodeId)
                && (RingTokens.isFixedBoundary(range, current.size())
                        || !current.get(range + 1).contains(nodeId));
    }

    /** An active receiver that fits {@code replicas}, or else the fitting node with the largest deficit. */
    private @Nullable Integer findReceiver(List<Integer> replicas) {
        for (int nodeId : activeReceivers) {
            if (rules.canAdd(replicas, nodeId)) {
                return nodeId;
            }
        }
        Integer receiver = null;
        int largestDeficit = Integer.MIN_VALUE;
        for (Map.Entry<Integer, Integer> entry : deficits.entrySet()) {
            if (entry.getValue() > largestDeficit && rules.canAdd(replicas, entry.getKey())) {
                receiver = entry.getKey();
                largestDeficit = entry.getValue();
            }
        }
        return receiver;
    }

    private void addReplica(List<Integer> replicas, int nodeId) {
        replicas.add(nodeId);
        if (deficits.merge(nodeId, -1, Integer::sum) > tolerances.get(nodeId)) {
            activeReceivers.add(nodeId);
        } else {
            activeReceivers.remove(nodeId);
        }
    }

    private int getDeficit(int nodeId) {
        return requireNonNull(deficits.get(nodeId));
    }

    /** Takes nodes from the zones in turn, current replicas first. */
    private static NodeSet selectMetadataReplicas(List<Node> owners, int replicationFactor, NodeSet current) {
        int preferredCount =
                owners.size() >= METADATA_REPLICA_COUNT ? METADATA_REPLICA_COUNT : SMALL_METADATA_REPLICA_COUNT;
        int replicaCount = Math.min(owners.size(), Math.max(replicationFactor, preferredCount));
        Map<String, Integer> zoneCounts = new HashMap<>();
        Comparator<Node> order = Comparator.<Node>comparingInt(node -> zoneCounts.getOrDefault(node.getZone(), 0))
                .thenComparing(node -> !current.contains(node.id()))
                .thenComparingInt(Node::id);
        List<Integer> replicas = new ArrayList<>();
        while (replicas.size() < replicaCount) {
            Node next = owners.stream()
                    .filter(node -> !replicas.contains(node.id()))
                    .min(order)
                    .orElseThrow();
            replicas.add(next.id());
            zoneCounts.merge(next.getZone(), 1, Integer::sum);
        }
        return toNodeSet(replicas);
    }

    private static NodeSet toNodeSet(List<Integer> nodeIds) {
        return NodeSet.of(nodeIds.stream().mapToInt(Integer::intValue).toArray());
    }
}
