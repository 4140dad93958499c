package io.rondo.membership.gossip;

import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.ring.NodeSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a cluster state of a higher epoch continues this node's, or belongs to a cluster on copies of the disks. */
record SuccessionRules(Context context, Liveness liveness, AddressHistory history, ContactTimes contacts) {
    /** A starting node has heard of every running member within this time. */
    private static final long MIN_DOWN_MICROS = 3_000_000;

    /** Whether both states list the same members at the same addresses. */
    static boolean hasSameDirectory(ClusterState first, ClusterState second) {
        return first.nodes().size() == second.nodes().size()
                && first.nodes().stream().allMatch(node -> listsAtSameAddress(second, node));
    }

    /** Whether most members of both states are where this node knows them, which leaves no majority for a second cluster. */
    boolean keepsMostAddresses(ClusterState newer) {
        List<Node> common = listCommonNodes(newer);
        long keptCount = common.stream()
                .filter(node -> listsAtSameAddress(context.getRegisteredState(), node)
                        || listsAtSameAddress(context.getState(), node))
                .count();
        return 2 * keptCount > common.size();
    }

    /** Whether {@code newer} records that this node has left or is lost. */
    boolean excludesThisNode(ClusterState newer) {
        return newer.departedHostIds().contains(context.identity.hostId())
                || newer.topology().isLost(context.getNodeId());
    }

    /** The proof that {@code newer}, which does not exclude this node, cannot follow this node's state, or null. */
    @Nullable
    String findContradiction(ClusterState newer) {
        Node listed = newer.findNode(context.identity.hostId());
        Node self = context.getRegisteredState().findNode(context.getNodeId());
        if (listed == null
                || self == null
                || listed.id() != self.id()
                || (listed.state().isJoining() && self.state() == NodeState.ACTIVE)) {
            return "its cluster diverged from this one before this node joined";
        }
        return history.canFollow(self.getAddress(), listed.getAddress())
                ? null
                : "in its cluster, a copy of this node's data directory runs at " + listed.getAddress();
    }

    /** Whether members that {@code newer} has moved or dropped may still run at their old addresses. If it is their state, they pass it on. */
    boolean isDisputedByLiveNodes(ClusterState newer) {
        ClusterState state = context.getState();
        boolean hasLiveCopy = listCommonNodes(newer).stream()
                .anyMatch(node -> node.id() != context.getNodeId()
                        && !node.getAddress().isVacated()
                        && !listsAtSameAddress(state, node)
                        && listsAtSameAddress(context.getRegisteredState(), state.getNode(node.id()))
                        && (mayBeUp(node.id()) || hasRunSinceLoss(node, newer)));
        NodeSet replicas = state.getReplicas(state.topology().ranges().getMetadataRange());
        // Lost nodes that return together have a majority, and must stop nevertheless.
        return hasLiveCopy
                || (!newer.topology().isLost(context.getNodeId())
                        && 2 * replicas.stream().filter(this::mayBeUp).count() > replicas.size());
    }

    /** The survivor of a recovery that has declared this node lost never runs with it again. */
    private boolean hasRunSinceLoss(Node node, ClusterState newer) {
        return newer.topology().losses().stream()
                .anyMatch(loss ->
                        loss.nodeIds().contains(context.getNodeId()) && contacts.hasRunAfter(node.id(), loss.micros()));
    }

    private boolean mayBeUp(int nodeId) {
        return liveness.getDownMicros(nodeId) < MIN_DOWN_MICROS;
    }

    private List<Node> listCommonNodes(ClusterState newer) {
        return newer.nodes().stream()
                .filter(node -> !newer.topology().isLost(node.id()) && findSameNode(context.getState(), node) != null)
                .toList();
    }

    private static boolean listsAtSameAddress(ClusterState state, Node node) {
        Node listed = findSameNode(state, node);
        return listed != null && listed.getAddress().equals(node.getAddress());
    }

    private static @Nullable Node findSameNode(ClusterState state, Node node) {
        Node listed = state.findNode(node.id());
        return listed != null && listed.hostId().equals(node.hostId()) ? listed : null;
    }
}
