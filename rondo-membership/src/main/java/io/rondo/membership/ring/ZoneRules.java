package io.rondo.membership.ring;

import static java.util.Objects.requireNonNull;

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
    private final Map<String, List<Owner>> nodesByZone = new TreeMap<>();
    private final int replicaCount;
    private final int minZoneCount;
    private final int maxPerZone;
    private final double maxWeight;

    ZoneRules(List<Owner> owners, int replicationFactor) {
        for (Owner owner : owners) {
            zonesByNode.put(owner.id(), owner.zone());
            nodesByZone.computeIfAbsent(owner.zone(), zone -> new ArrayList<>()).add(owner);
        }
        maxWeight = owners.stream().mapToDouble(Owner::weight).max().orElseThrow();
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

    /** The number of ranges for each node, as proportional to its weight as the zones allow. */
    Map<Integer, Integer> computeQuotas(int rangeCount, Int2IntOpenHashMap currentCounts) {
        Comparator<Integer> byCurrentCount = Comparator.<Integer>comparingInt(
                        nodeId -> -currentCounts.get(nodeId.intValue()))
                .thenComparing(Comparator.naturalOrder());
        List<ZoneQuota> zones = nodesByZone.values().stream()
                .map(nodes -> new ZoneQuota(
                        nodes.stream()
                                .sorted(Comparator.comparing(Owner::id, byCurrentCount))
                                .toList(),
                        nodesByZone.size() <= replicaCount ? rangeCount : 0,
                        rangeCount))
                .toList();
        PriorityQueue<ZoneQuota> queue =
                new PriorityQueue<>(Comparator.<ZoneQuota>comparingInt(zone -> zone.computeLowestQuota(maxWeight))
                        .thenComparing(ZoneQuota::getNextNodeId, byCurrentCount));
        queue.addAll(zones);
        int unassignedCount = rangeCount * replicaCount
                - zones.stream().mapToInt(ZoneQuota::getReplicaCount).sum();
        while (unassignedCount > 0) {
            ZoneQuota zone = queue.remove();
            if (zone.tryAddReplica(maxPerZone)) {
                unassignedCount--;
                queue.add(zone);
            }
        }
        Map<Integer, Integer> quotas = new TreeMap<>();
        zones.forEach(zone -> zone.distribute(currentCounts, quotas));
        return quotas;
    }
}
