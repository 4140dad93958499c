package io.rondo.membership;

import io.rondo.membership.state.Address;
import io.rondo.membership.state.NodeDescriptor;
import java.util.List;

/**
 * The configuration of a node's membership.
 *
 * @param seeds the addresses that a node with an empty data directory asks to join. Another thread may change a thread-safe list.
 * @param replacedNodeId the dead node whose ranges this node takes over when it joins, or 0. A node at the same address
 *     is replaced without this.
 * @param maxLearnersPerNode the number of ranges that one node copies at a time
 */
public record MembershipConfig(
        NodeDescriptor descriptor, List<Address> seeds, int replacedNodeId, int maxLearnersPerNode) {
    public static final int DEFAULT_MAX_LEARNERS_PER_NODE = 32;

    public static MembershipConfig create(NodeDescriptor descriptor, List<Address> seeds) {
        return new MembershipConfig(descriptor, seeds, 0, DEFAULT_MAX_LEARNERS_PER_NODE);
    }
}
