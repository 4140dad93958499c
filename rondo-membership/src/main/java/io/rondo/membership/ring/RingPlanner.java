package io.rondo.membership.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.ring.NodeSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleFunction;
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
     * its ranges, and exact balance would copy much more than that node held. The mean of its zone can
     * be as far off in the other direction, so only this value guarantees {@link #MAX_IMBALANCE}.
     */
    private static final double SAFE_TOLERANCE = 0.045;

    /** How far a node may be from the mean of its zone. */
    private static final double MAX_IMBALANCE = 0.1;

    private static final List<Double> WIDER_TOLERANCES = List.of(0.06, 0.075, 0.09, MAX_IMBALANCE);

    /** The share of extra copies that better balance is worth. */
    private static final double MAX_EXCESS_COPIES = 0.05;

    /** The end of a path on which {@code nodeId} takes {@code range} from the previous node. */
    private record Hop(@Nullable Hop previous, int nodeId, int range) {
        boolean usesRange(int other) {
            return range == other || (previous != null && previous.usesRange(other));
        }
    }

    /** Which ranges the nodes on a path may pass on. */
    private enum HopLimit {
        /** Those that the next node holds but was to drop. Such paths keep as many replicas as the quotas allow. */
        TO_HOLDER,
        /** Those that they have yet to copy, which adds no copy to the plan. */
        NOT_YET_COPIED,
        NONE
    }

    private final List<NodeSet> current;
    private final ZoneRules rules;
    private final List<List<Integer>> assignment = new ArrayList<>();
    /** The quota of each owner minus the ranges assigned to it. */
    private final Map<Integer, Integer> deficits;

    private final Int2IntOpenHashMap tolerances = new Int2IntOpenHashMap();
    /** The nodes that have received a range in this plan and still need more. */
    private final Set<Integer> activeReceivers = new LinkedHashSet<>();

    private RingPlanner(List<Owner> owners, int replicationFactor, List<NodeSet> current, double tolerance) {
        this.current = current;
        this.rules = new ZoneRules(owners, replicationFactor);
        Int2IntOpenHashMap counts = Assignment.countRanges(current);
        this.deficits = rules.computeQuotas(current.size(), counts);
        if (!rules.areZonesIndependent()) {
            // A node whose weight entitles it to every range gets them all, or the others of its zone would exceed
            // their shares.
            deficits.forEach((nodeId, quota) ->
                    tolerances.put(nodeId.intValue(), quota == current.size() ? 0 : (int) (tolerance * quota)));
        }
        deficits.replaceAll((nodeId, quota) -> quota - counts.get(nodeId.intValue()));
    }

    /**
     * The replicas of every range on {@code owners}.
     *
     * @param current indexed by range, with the metadata range last. Its sets are empty in a new cluster.
     */
    public static List<NodeSet> computeGoals(List<Owner> owners, int replicationFactor, List<NodeSet> current) {
        List<NodeSet> data = current.subList(0, current.size() - 1);
        Assignment assignment = selectAssignment(owners, replicationFactor, data);
        if (new ZoneRules(owners, replicationFactor).getMaxReplicasPerZone() == 1) {
            assignment = assignment.balanceLoops(owners);
        }
        List<NodeSet> goals = new ArrayList<>(assignment.goals());
        goals.add(selectMetadataReplicas(owners, replicationFactor, current.getLast()));
        return List.copyOf(goals);
    }

    /** Widens the tolerance only while the plan copies much more than the widest one would. */
    private static Assignment selectAssignment(List<Owner> owners, int replicationFactor, List<NodeSet> current) {
        DoubleFunction<Assignment> planner =
                tolerance -> new RingPlanner(owners, replicationFactor, current, tolerance).assignRanges();
        Assignment best = planner.apply(SAFE_TOLERANCE);
        if (new ZoneRules(owners, replicationFactor).areZonesIndependent()) {
            return best;
        }
        double maxCopyCount =
                (1 + MAX_EXCESS_COPIES) * planner.apply(MAX_IMBALANCE).countCopies();
        for (double tolerance : WIDER_TOLERANCES) {
            if (best.countCopies() > maxCopyCount) {
                Assignment other = planner.apply(tolerance);
                if (other.computeImbalance(owners) <= MAX_IMBALANCE && other.countCopies() < best.countCopies()) {
                    best = other;
                }
            }
        }
        return best;
    }

    private Assignment assignRanges() {
        keepValidReplicas();
        relaySurplus(HopLimit.TO_HOLDER);
        fillVacancies();
        relaySurplus(HopLimit.NOT_YET_COPIED);
        transferSurplus(false);
        transferSurplus(true);
        relaySurplus(HopLimit.NONE);
        return new Assignment(
                current, assignment.stream().map(RingPlanner::toNodeSet).toList());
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
    private void relaySurplus(HopLimit limit) {
        // One end of a path is outside its tolerance, and the other stays within it.
        relay(
                nodeId -> getDeficit(nodeId) < -tolerances.get(nodeId),
                nodeId -> getDeficit(nodeId) > -tolerances.get(nodeId),
                limit);
        relay(
                nodeId -> getDeficit(nodeId) < tolerances.get(nodeId),
                nodeId -> getDeficit(nodeId) > tolerances.get(nodeId),
                limit);
    }

    /** A search scans the ring, so each path is repeated on the following ranges while it can be. */
    private void relay(IntPredicate donorFilter, IntPredicate receiverFilter, HopLimit limit) {
        Hop last = findPath(donorFilter, receiverFilter, limit);
        while (last != null) {
            Hop hop = last;
            for (; hop.previous != null; hop = hop.previous) {
                replaceReplica(assignment.get(hop.range), hop.previous.nodeId, hop.nodeId);
            }
            Hop next = donorFilter.test(hop.nodeId) && receiverFilter.test(last.nodeId) ? shiftPath(last) : null;
            last = next != null ? next : findPath(donorFilter, receiverFilter, limit);
        }
    }

    /** The same path over the next range of each hop, or null if that breaks a rule or may cost more copies. */
    private @Nullable Hop shiftPath(Hop hop) {
        if (hop.previous == null) {
            return hop;
        }
        Hop previous = shiftPath(hop.previous);
        int range = hop.range + 1;
        return previous != null
                        && range < current.size()
                        && current.get(range).equals(current.get(hop.range))
                        && assignment.get(range).contains(previous.nodeId)
                        && rules.canAdd(copyWithout(assignment.get(range), previous.nodeId), hop.nodeId)
                ? new Hop(previous, hop.nodeId, range)
                : null;
    }

    /** A path with the fewest extra copies, over distinct ranges, from a donor to a receiver. */
    private @Nullable Hop findPath(IntPredicate donorFilter, IntPredicate receiverFilter, HopLimit limit) {
        // Each node tries first the ranges that it has yet to copy, and those that it holds only when no such hop is
        // left.
        ArrayDeque<Hop> queue = new ArrayDeque<>();
        ArrayDeque<Hop> copyQueue = new ArrayDeque<>();
        Set<Integer> unvisited = new LinkedHashSet<>();
        for (int nodeId : deficits.keySet()) {
            if (donorFilter.test(nodeId)) {
                queue.add(new Hop(null, nodeId, -1));
            } else {
                unvisited.add(nodeId);
            }
        }
        if (unvisited.stream().noneMatch(receiverFilter::test)) {
            return null;
        }
        while (!(queue.isEmpty() && copyQueue.isEmpty()) && !unvisited.isEmpty()) {
            boolean isHeld = queue.isEmpty();
            Hop hop = (isHeld ? copyQueue : queue).remove();
            if (!isHeld && limit != HopLimit.NOT_YET_COPIED) {
                copyQueue.add(hop);
            }
            Set<List<Object>> triedSets = new HashSet<>();
            for (int range = 0; range < assignment.size(); range++) {
                List<Integer> replicas = assignment.get(range);
                NodeSet holders = limit == HopLimit.TO_HOLDER ? current.get(range) : NodeSet.of();
                if (!replicas.contains(hop.nodeId)
                        || current.get(range).contains(hop.nodeId) != isHeld
                        || hop.usesRange(range)
                        || !triedSets.add(List.of(replicas, holders))) {
                    continue;
                }
                List<Integer> others = copyWithout(replicas, hop.nodeId);
                for (int nodeId : unvisited.stream()
                        .filter(next ->
                                (limit != HopLimit.TO_HOLDER || holders.contains(next)) && rules.canAdd(others, next))
                        .toList()) {
                    unvisited.remove(nodeId);
                    queue.add(new Hop(hop, nodeId, range));
                    if (receiverFilter.test(nodeId)) {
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

    /** A token at a fixed boundary does not count, because the receiver gets one there too. */
    private boolean hasToken(int nodeId, int range) {
        return current.get(range).contains(nodeId)
                && !RingTokens.isFixedBoundary(range, current.size())
                && !current.get(range + 1).contains(nodeId);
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

    /** Prefers the smaller number of replicas if only that survives the loss of any zone. */
    private static NodeSet selectMetadataReplicas(List<Owner> owners, int replicationFactor, NodeSet current) {
        List<Owner> large = selectFromZones(owners, Math.max(replicationFactor, METADATA_REPLICA_COUNT), current);
        List<Owner> small = selectFromZones(owners, Math.max(replicationFactor, SMALL_METADATA_REPLICA_COUNT), current);
        boolean isSmall =
                owners.size() < METADATA_REPLICA_COUNT || (survivesZoneLoss(small) && !survivesZoneLoss(large));
        return toNodeSet((isSmall ? small : large).stream().map(Owner::id).toList());
    }

    private static boolean survivesZoneLoss(List<Owner> replicas) {
        List<String> zones = replicas.stream().map(Owner::zone).toList();
        return zones.stream().allMatch(zone -> 2 * Collections.frequency(zones, zone) < zones.size());
    }

    /** Takes up to {@code maxCount} nodes from the zones in turn, current replicas first. */
    private static List<Owner> selectFromZones(List<Owner> owners, int maxCount, NodeSet current) {
        int replicaCount = Math.min(owners.size(), maxCount);
        Map<String, Integer> zoneCounts = new HashMap<>();
        Comparator<Owner> order = Comparator.<Owner>comparingInt(node -> zoneCounts.getOrDefault(node.zone(), 0))
                .thenComparing(node -> !current.contains(node.id()))
                .thenComparingInt(Owner::id);
        List<Owner> replicas = new ArrayList<>();
        while (replicas.size() < replicaCount) {
            Owner next = owners.stream()
                    .filter(node -> !replicas.contains(node))
                    .min(order)
                    .orElseThrow();
            replicas.add(next);
            zoneCounts.merge(next.zone(), 1, Integer::sum);
        }
        return replicas;
    }

    private static NodeSet toNodeSet(List<Integer> nodeIds) {
        return NodeSet.of(nodeIds.stream().mapToInt(Integer::intValue).toArray());
    }
}
