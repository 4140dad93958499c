package io.rondo.membership.state;

import java.util.Collection;
import java.util.UUID;

/**
 * An entry of the node directory.
 *
 * @param id positive and never reused
 * @param hostId identifies the node's data directory
 */
public record Node(int id, UUID hostId, NodeDescriptor descriptor, NodeState state) {
    /** The newest release that this node and all of {@code nodes} support. */
    public static int findCommonRelease(Collection<Node> nodes) {
        return nodes.stream()
                .mapToInt(node -> node.descriptor().release())
                .reduce(NodeDescriptor.CURRENT_RELEASE, Math::min);
    }

    public Address getAddress() {
        return descriptor.address();
    }

    public String getZone() {
        return descriptor.zone();
    }

    public Node withDescriptor(NodeDescriptor newDescriptor) {
        return new Node(id, hostId, newDescriptor, state);
    }

    public Node withState(NodeState newState) {
        return new Node(id, hostId, descriptor, newState);
    }

    @Override
    public String toString() {
        return "node " + id + " (" + getAddress() + ")";
    }
}
