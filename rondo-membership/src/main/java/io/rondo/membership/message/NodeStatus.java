package io.rondo.membership.message;

import io.rondo.membership.state.NodeDescriptor;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The gossiped record of one node. Only that node raises {@code sequence}; any node may mark a record as suspected.
 *
 * @param schemaVersion the node's cached version of the schema register
 * @param newDescriptor null, unless the node has found that the directory lists another address for it
 */
public record NodeStatus(
        int nodeId,
        long sequence,
        boolean isSuspected,
        long schemaVersion,
        @Nullable NodeDescriptor newDescriptor) {
    private static final Comparator<NodeStatus> ORDER = Comparator.comparingLong(NodeStatus::sequence)
            .thenComparing(NodeStatus::isSuspected)
            .thenComparingLong(NodeStatus::schemaVersion)
            // Release 0.4.0 relays a status without the descriptor.
            .thenComparing(status -> status.newDescriptor != null);

    public NodeStatus withSuspicion(long newSequence, boolean isNowSuspected) {
        return new NodeStatus(nodeId, newSequence, isNowSuspected, schemaVersion, newDescriptor);
    }

    public boolean supersedes(NodeStatus other) {
        return ORDER.compare(this, other) > 0;
    }
}
