package io.rondo.membership.ring;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Changes which ranges move within a zone that has at most one replica of each, and to which receivers, so that each node's ranges spread
 * over its event loops. It keeps the nodes balanced and adds no copy. Equal zones get equal results, which keeps a
 * node's peers few. See journal/range-assignment.md.
 */
final class LoopBalancer {
    /** The owner of a range that has no replica in the zone. */
    static final int NO_OWNER = 0;

    /** In the unit of {@link LoopLoad}. Each run is a token that every driver loads. */
    private static final int RUN_COST = 1;

    private static final int STALE_TOKEN_COST = 1 << 20;

    /** The search is quadratic in the number of runs, and blocks gossip and the confirmation of cluster time. */
    private static final long MAX_COMPARISON_COUNT = 12_000_000;

    private final int[] currentOwners;
    private final int[] plannedOwners;
    private final int[] owners;
    private final Map<Integer, Double> weightsByNode;
    private final int[][] loopsByRange;
    private final IntSet receivers = new IntOpenHashSet();
    private final Int2ObjectMap<LoopLoad> loadsByNode = new Int2ObjectOpenHashMap<>();

    LoopBalancer(int[] currentOwners, int[] plannedOwners, Map<Integer, Double> weightsByNode) {
        this.weightsByNode = weightsByNode;
        this.plannedOwners = plannedOwners;
        this.currentOwners = currentOwners;
        this.owners = plannedOwners.clone();
        this.loopsByRange =
                IntStream.range(0, owners.length).mapToObj(LoopLoad::findLoops).toArray(int[][]::new);
        Int2IntOpenHashMap rangeCounts = new Int2IntOpenHashMap();
        IntStream.of(owners).forEach(nodeId -> rangeCounts.addTo(nodeId, 1));
        for (int range = 0; range < owners.length; range++) {
            loadsByNode
                    .computeIfAbsent(owners[range], nodeId -> new LoopLoad(rangeCounts.get(nodeId)))
                    .addRange(loopsByRange[range]);
            if (isMoved(range)) {
                receivers.add(owners[range]);
            }
        }
    }

    /** Returns {@code plannedOwners} after exchanges of two ranges that lower the cost. All arrays hold a node ID for each range. */
    static int[] balanceOwners(
            int[] currentOwners, int[] plannedOwners, Map<Integer, Double> weightsByNode, int zoneCount) {
        LoopBalancer balancer = new LoopBalancer(currentOwners, plannedOwners, weightsByNode);
        balancer.runExchanges(zoneCount);
        return balancer.owners;
    }

    /** Stops when no exchange lowers the cost, or at the zone's share of {@link #MAX_COMPARISON_COUNT}. Returns the comparison count. */
    long runExchanges(int zoneCount) {
        long comparisonCount = 0;
        boolean hasChanged;
        do {
            hasChanged = false;
            int[] candidates = IntStream.range(0, owners.length)
                    .filter(range -> plannedOwners[range] != NO_OWNER && isAtEndOfRun(range))
                    .toArray();
            for (int range : candidates) {
                if (comparisonCount < MAX_COMPARISON_COUNT / zoneCount && hasAvoidableCost(range)) {
                    comparisonCount += candidates.length;
                    hasChanged |= tryExchange(range, candidates);
                }
            }
        } while (hasChanged);
        return comparisonCount;
    }

    private boolean isAtEndOfRun(int range) {
        return hasToken(owners, range - 1) || hasToken(owners, range) || hasToken(currentOwners, range);
    }

    private boolean hasAvoidableCost(int range) {
        return getLoad(range).hasExcess(loopsByRange[range]) || computeTokenCost(range) >= STALE_TOKEN_COST;
    }

    /** Exchanges {@code range} with the best of {@code candidates}, if that lowers the cost. */
    private boolean tryExchange(int range, int[] candidates) {
        int bestRange = range;
        int bestChange = 0;
        int owner = owners[range];
        for (int other : candidates) {
            if (canReceiveInstead(range, other) || canReceiveInstead(other, range)) {
                int otherOwner = owners[other];
                int change = exchangeRanges(range, other);
                setOwner(range, owner);
                setOwner(other, otherOwner);
                if (change < bestChange) {
                    bestRange = other;
                    bestChange = change;
                }
            }
        }
        return bestRange != range && exchangeRanges(range, bestRange) < 0;
    }

    /** The substitute comes from another receiver, from the same donor, or from a node of its weight that has more ranges. */
    private boolean canReceiveInstead(int movedRange, int substitute) {
        if (!isMoved(movedRange) || isMoved(substitute)) {
            return isMoved(movedRange);
        }
        int donor = currentOwners[movedRange];
        return owners[substitute] == donor
                || (donor != NO_OWNER
                        && loadsByNode.containsKey(donor)
                        && !receivers.contains(owners[substitute])
                        && getLoad(substitute).getRangeCount()
                                > loadsByNode.get(donor).getRangeCount()
                        && Objects.equals(weightsByNode.get(donor), weightsByNode.get(owners[substitute])));
    }

    /** Returns the change of the cost. */
    private int exchangeRanges(int range, int other) {
        int movedRange = isMoved(range) ? range : other;
        int substitute = isMoved(range) ? other : range;
        int receiver = owners[movedRange];
        return setOwner(movedRange, isMoved(substitute) ? owners[substitute] : currentOwners[movedRange])
                + setOwner(substitute, receiver);
    }

    /** Returns the change of the cost. */
    private int setOwner(int range, int nodeId) {
        int change =
                getLoad(range).removeRange(loopsByRange[range]) - computeTokenCost(range - 1) - computeTokenCost(range);
        owners[range] = nodeId;
        return change
                + getLoad(range).addRange(loopsByRange[range])
                + computeTokenCost(range - 1)
                + computeTokenCost(range);
    }

    /**
     * The cost of the end of {@code range}. Drivers keep the old tokens of a donor, so a range that stays must need no new token, and
     * one that moves must get a token where it had one.
     */
    private int computeTokenCost(int range) {
        boolean hadToken = hasToken(currentOwners, range);
        boolean hasToken = hasToken(owners, range);
        return (hasToken ? RUN_COST : 0) + (hadToken != hasToken && hadToken == isMoved(range) ? STALE_TOKEN_COST : 0);
    }

    private static boolean hasToken(int[] nodeIds, int range) {
        return RingTokens.isFixedBoundary(range, nodeIds.length) || nodeIds[range] != nodeIds[range + 1];
    }

    private boolean isMoved(int range) {
        return owners[range] != currentOwners[range];
    }

    private LoopLoad getLoad(int range) {
        return loadsByNode.get(owners[range]);
    }
}
