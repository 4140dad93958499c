package io.rondo.membership.ring;

import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.NodeState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Detects a ring with too few ranges to load its nodes evenly. */
public final class RangeShortage {
    private static final int RECOMMENDED_RANGES_PER_NODE = 10;

    /** The tolerated ratio between the ranges per unit of weight of two nodes of a zone. */
    private static final double MAX_LOAD_RATIO = 1.25;

    private RangeShortage() {}

    public static Optional<String> describeShortage(ClusterState state) {
        int rangeCount = state.topology().ranges().dataRangeCount();
        Int2IntOpenHashMap counts = Assignment.countRanges(state.plan().goals().subList(0, rangeCount));
        List<Owner> owners = Owner.listOwners(state.nodes().stream()
                .filter(node -> node.state() != NodeState.PENDING)
                .toList());
        Comparator<Owner> byLoad = Comparator.comparingDouble(owner -> counts.get(owner.id()) / owner.weight());
        for (List<Owner> zone :
                owners.stream().collect(Collectors.groupingBy(Owner::zone)).values()) {
            Owner least = zone.stream().min(byLoad).orElseThrow();
            Owner most = zone.stream().max(byLoad).orElseThrow();
            int leastCount = counts.get(least.id());
            boolean isUneven = counts.get(most.id()) / most.weight() > MAX_LOAD_RATIO * leastCount / least.weight();
            if (leastCount == 0 || (isUneven && leastCount < RECOMMENDED_RANGES_PER_NODE)) {
                return Optional.of(("%d ranges are too few to load %d nodes evenly: node %d gets %d of them."
                                + " The count is fixed; create or restore a cluster whose --ranges gives each node at least %d")
                        .formatted(rangeCount, owners.size(), least.id(), leastCount, RECOMMENDED_RANGES_PER_NODE));
            }
        }
        return Optional.empty();
    }
}
