package io.rondo.server.peer;

import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The nodes with which this one exchanges engine messages: the members, and for a short time those that have left while
 * alive. Such a node holds no range, but must finish the requests that it coordinates while it drains its clients.
 * One thread updates; any thread reads.
 */
public final class PeerDirectory {
    public static final long GRACE_PERIOD_MICROS = 10_000_000;

    private final Map<Integer, Long> deadlinesMicros = new HashMap<>();
    private volatile @Nullable ClusterState state;

    public PeerDirectory(@Nullable ClusterState state) {
        this.state = state;
    }

    /** The newest state, with the nodes in their grace period added. Null until this node is a member. */
    public @Nullable ClusterState findState() {
        return state;
    }

    /** Returns whether a grace period has begun. The caller must then update again after it. */
    public boolean update(ClusterState next, long nowMicros) {
        ClusterState previous = state;
        List<Node> nodes = new ArrayList<>(next.nodes());
        boolean hasNewDeparture = false;
        for (Node node : previous == null ? List.<Node>of() : previous.nodes()) {
            if (next.findNode(node.id()) == null && node.state() != NodeState.REMOVING) {
                hasNewDeparture |= !deadlinesMicros.containsKey(node.id());
                if (nowMicros < deadlinesMicros.computeIfAbsent(node.id(), _ -> nowMicros + GRACE_PERIOD_MICROS)) {
                    nodes.add(node);
                } else {
                    deadlinesMicros.remove(node.id());
                }
            }
        }
        nodes.sort(Comparator.comparingInt(Node::id));
        state = next.withNodes(List.copyOf(nodes));
        return hasNewDeparture;
    }
}
