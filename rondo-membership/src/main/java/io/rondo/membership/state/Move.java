package io.rondo.membership.state;

import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A change of the replicas of a range.
 *
 * @param joinerIds the nodes that gain the range: at most one, or two if the metadata range grows
 * @param leaverId the node that loses the range, or {@link #NO_NODE}
 */
public record Move(NodeSet joinerIds, int leaverId) {
    public static final int NO_NODE = 0;

    /** {@code joinerId} may be {@link #NO_NODE}. */
    public Move(int joinerId, int leaverId) {
        this(joinerId == NO_NODE ? NodeSet.EMPTY : NodeSet.of(joinerId), leaverId);
    }

    /** The move that {@code placement} is making. */
    public static Move of(Placement placement) {
        return new Move(
                NodeSet.of(subtract(placement.target(), placement.source()).toArray()),
                subtract(placement.source(), placement.target()).findFirst().orElse(NO_NODE));
    }

    public static IntStream subtract(NodeSet first, NodeSet second) {
        return first.stream().filter(nodeId -> !second.contains(nodeId));
    }

    /** The number of moves that finish {@code placement} and then reach {@code goal}. Each joiner counts as one. */
    public static int countRemaining(Placement placement, NodeSet goal) {
        int runningCount = placement.phase() == Placement.Phase.STABLE
                ? 0
                : Math.max(1, of(placement).joinerIds.size());
        NodeSet target = placement.target();
        return target.equals(goal)
                ? runningCount
                : runningCount
                        + (int) Math.max(
                                subtract(goal, target).count(),
                                subtract(target, goal).count());
    }

    /** The number of moves that remain in the whole ring. */
    public static int countRemaining(List<Placement> placements, List<NodeSet> goals) {
        return IntStream.range(0, goals.size())
                .map(range -> countRemaining(placements.get(range), goals.get(range)))
                .sum();
    }

    public boolean leadsTo(NodeSet goal) {
        return joinerIds.stream().allMatch(goal::contains) && !goal.contains(leaverId);
    }

    public NodeSet applyTo(NodeSet source) {
        return NodeSet.of(source.union(joinerIds).stream()
                .filter(nodeId -> nodeId != leaverId)
                .toArray());
    }
}
