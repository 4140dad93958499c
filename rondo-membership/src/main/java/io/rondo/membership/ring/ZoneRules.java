package io.rondo.membership.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.state.Node;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How the replicas of a range spread over zones, and how many ranges each node gets as a result. */
final class ZoneRules {
    private final Map<Integer, String> zonesByNode = new HashMap<>();
    private final Map<String, List<Integer>> nodesByZone = new TreeMap<>();
    private final int replicaCount;
    private final int minZoneCount;
    private final int maxPerZone;

    ZoneRules(List<Node> owners, int replicationFactor) {
        for (Node node : owners) {
            zonesByNode.put(node.id(), node.getZone());
            nodesByZone
                    .computeIfAbsent(node.getZone(), zone -> new ArrayList<>())
                    .add(node.id());
        }
        replicaCount = Math.min(replicationFactor, owners.size());
        minZoneCount = Math.min(replicaCount, nodesByZone.size());
        maxPerZone = IntStream.rangeClosed(1, replicaCount)
                .filter(limit -> nodesByZone.values().stream()
                                .mapToInt(nodes -> Math.min(limit, nodes.size()))
                                .sum()
                        >= replicaCount)
                .findFirst()
                .orElseThrow();
    }

    int getReplicaCount() {
        return replicaCount;
    }

    int getMaxReplicasPerZone() {
        return maxPerZone;
    }

    /** Whether every range has exactly one replica in every zone. */
    boolean areZonesIndependent() {
        return nodesByZone.size() == replicaCount;
    }

    /** Whether {@code replicas} and {@code nodeId} are, or can be extended to, a replica set that follows the rules. */
    boolean canAdd(List<Integer> replicas, int nodeId) {
        String zone = zonesByNode.get(nodeId);
        if (zone == null || replicas.size() == replicaCount || replicas.contains(nodeId)) {
            return false;
        }
        List<String> zones = new ArrayList<>(List.of(zone));
        replicas.forEach(replica -> zones.add(requireNonNull(zonesByNode.get(replica))));
        return Collections.frequency(zones, zone) <= maxPerZone
                && new HashSet<>(zones).size() + replicaCount - zones.size() >= minZoneCount;
    }

    /** The number of ranges for each node, as equal as the zones allow. */
    Map<Integer, Integer> computeQuotas(int rangeCount, Int2IntOpenHashMap currentCounts) {
        Comparator<Integer> byCurrentCount = Comparator.<Integer>comparingInt(
                        nodeId -> -currentCounts.get(nodeId.intValue()))
                .thenComparing(Comparator.naturalOrder());
        List<ZoneQuota> zones = nodesByZone.values().stream()
                .map(nodes -> new ZoneQuota(
                        nodes.stream().sorted(byCurrentCount).toList(),
                        nodesByZone.size() <= replicaCount ? rangeCount : 0))
                .toList();
        PriorityQueue<ZoneQuota> queue = new PriorityQueue<>(Comparator.comparingInt(ZoneQuota::getLowestQuota)
                .thenComparing(ZoneQuota::getNextNodeId, byCurrentCount));
        queue.addAll(zones);
        int unassignedCount = rangeCount * replicaCount
                - zones.stream().mapToInt(zone -> zone.total).sum();
        while (unassignedCount > 0) {
            ZoneQuota zone = queue.remove();
            if (zone.total < rangeCount * Math.min(maxPerZone, zone.nodeIds.size())) {
                zone.total++;
                unassignedCount--;
                queue.add(zone);
            }
        }
        Map<Integer, Integer> quotas = new TreeMap<>();
        zones.forEach(zone -> zone.distribute(currentCounts, quotas));
        return quotas;
    }

    /** The replicas of one zone, which are dealt to its nodes in turn. */
    private static final class ZoneQuota {
        final List<Integer> nodeIds;
        int total;

        ZoneQuota(List<Integer> nodeIds, int total) {
            this.nodeIds = nodeIds;
            this.total = total;
        }

        int getLowestQuota() {
            return total / nodeIds.size();
        }

        /** The remainder goes first to nodes that have it already, then to nodes that receive ranges in any case. */
        void distribute(Int2IntOpenHashMap currentCounts, Map<Integer, Integer> quotas) {
            List<Integer> order = nodeIds.stream()
                    .sorted(Comparator.comparing(nodeId -> currentCounts.get(nodeId.intValue()) == getLowestQuota()))
                    .toList();
            for (int index = 0; index < order.size(); index++) {
                quotas.put(order.get(index), getLowestQuota() + (index < total % order.size() ? 1 : 0));
            }
        }

        int getNextNodeId() {
            return nodeIds.get(total % nodeIds.size());
        }
    }
}
