package io.rondo.membership.message;

import java.util.Comparator;

/**
 * The gossiped record of one node. Only that node raises {@code sequence}; any node may mark a record as suspected.
 *
 * @param schemaVersion the node's cached version of the schema register
 */
public record NodeStatus(int nodeId, long sequence, boolean isSuspected, long schemaVersion) {
    private static final Comparator<NodeStatus> ORDER = Comparator.comparingLong(NodeStatus::sequence)
            .thenComparing(NodeStatus::isSuspected)
            .thenComparingLong(NodeStatus::schemaVersion);

    public boolean supersedes(NodeStatus other) {
        return ORDER.compare(this, other) > 0;
    }
}
