package io.rondo.membership.ring;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The number of replicas in one zone, and its division among the zone's nodes in proportion to their weights. */
final class ZoneQuota {
    /** Keeps a share that is an integer from being rounded down. */
    private static final double ROUNDING_ERROR = 1e-6;

    private final List<Owner> owners;
    private final List<Owner> heaviestFirst;
    private final double totalWeight;
    private final int rangeCount;
    private int replicaCount;

    ZoneQuota(List<Owner> owners, int replicaCount, int rangeCount) {
        this.owners = owners;
        this.rangeCount = rangeCount;
        this.heaviestFirst = owners.stream()
                .sorted(Comparator.comparing(Owner::weight).reversed())
                .toList();
        this.totalWeight = owners.stream().mapToDouble(Owner::weight).sum();
        this.replicaCount = replicaCount;
    }

    /** The exact shares by node ID. What exceeds {@code rangeCount} on one node goes to the others. */
    Int2DoubleMap computeShares() {
        Int2DoubleMap shares = new Int2DoubleOpenHashMap();
        double rangesPerWeight = computeRangesPerWeight();
        owners.forEach(owner -> shares.put(owner.id(), Math.min(rangeCount, rangesPerWeight * owner.weight())));
        return shares;
    }

    /** For the nodes that have less than every range. */
    private double computeRangesPerWeight() {
        int remainingCount = replicaCount;
        double remainingWeight = totalWeight;
        for (Owner owner : heaviestFirst) {
            if (remainingCount * owner.weight() / remainingWeight <= rangeCount + ROUNDING_ERROR) {
                break;
            }
            remainingCount -= rangeCount;
            remainingWeight -= owner.weight();
        }
        return remainingCount / remainingWeight;
    }

    int getReplicaCount() {
        return replicaCount;
    }

    /** Adds a replica, unless the zone has {@code maxPerRange} of each range, or each of its nodes has every range. */
    boolean tryAddReplica(int maxPerRange) {
        if (replicaCount >= rangeCount * Math.min(maxPerRange, owners.size())) {
            return false;
        }
        replicaCount++;
        return true;
    }

    /** The replicas of a node with {@code weight}, rounded down. */
    int computeLowestQuota(double weight) {
        return roundDown(weight * computeRangesPerWeight());
    }

    int getNextNodeId() {
        return owners.get(replicaCount % owners.size()).id();
    }

    /**
     * Rounds each share down. The remainder goes first to nodes without a range, then to nodes that have it already or receive ranges in
     * any case.
     */
    void distribute(Int2IntOpenHashMap currentCounts, Map<Integer, Integer> quotas) {
        Int2DoubleMap shares = computeShares();
        int remainder = replicaCount
                - shares.values().doubleStream().mapToInt(ZoneQuota::roundDown).sum();
        Comparator<Owner> order = Comparator.<Owner, Boolean>comparing(owner -> roundDown(shares.get(owner.id())) > 0)
                .thenComparing(owner -> currentCounts.get(owner.id()) == roundDown(shares.get(owner.id())))
                .thenComparing(owner -> roundDown(shares.get(owner.id())) - currentCounts.get(owner.id()));
        for (Owner owner : owners.stream().sorted(order).toList()) {
            double share = shares.get(owner.id());
            int extraCount = remainder > 0 && share > roundDown(share) + ROUNDING_ERROR ? 1 : 0;
            remainder -= extraCount;
            quotas.put(owner.id(), roundDown(share) + extraCount);
        }
    }

    private static int roundDown(double share) {
        return (int) (share + ROUNDING_ERROR);
    }
}
