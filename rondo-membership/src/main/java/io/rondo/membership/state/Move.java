package io.rondo.membership.state;

import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A change of one replica of a range.
 *
 * @param joinerId the node that gains the range, or {@link #NO_NODE}
 * @param leaverId the node that loses the range, or {@link #NO_NODE}
 */
public record Move(int joinerId, int leaverId) {
    public static final int NO_NODE = 0;

    /** The move that {@code placement} is making. */
    public static Move of(Placement placement) {
        return new Move(
                subtract(placement.target(), placement.source()).findFirst().orElse(NO_NODE),
                subtract(placement.source(), placement.target()).findFirst().orElse(NO_NODE));
    }

    public static IntStream subtract(NodeSet first, NodeSet second) {
        return first.stream().filter(nodeId -> !second.contains(nodeId));
    }

    /** The number of moves that finish {@code placement} and then reach {@code goal}. */
    public static int countRemaining(Placement placement, NodeSet goal) {
        int runningCount = placement.phase() == Placement.Phase.STABLE ? 0 : 1;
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

    public boolean hasJoiner() {
        return joinerId != NO_NODE;
    }

    public boolean leadsTo(NodeSet goal) {
        return (!hasJoiner() || goal.contains(joinerId)) && !goal.contains(leaverId);
    }

    public NodeSet applyTo(NodeSet source) {
        return NodeSet.of(IntStream.concat(source.stream(), IntStream.of(joinerId))
                .filter(nodeId -> nodeId != leaverId && nodeId != NO_NODE)
                .toArray());
    }
}
