package io.rondo.protocol.txn;

import java.util.List;

/**
 * A node's statement, for one range, of which votes on its own transactions survived its restart. It disowns every
 * transaction of an older incarnation that it does not cover.
 *
 * @param survivors for each older incarnation that has one, the highest transaction with a durable, unevicted vote
 */
public record Notice(int nodeId, int incarnation, List<TxnId> survivors) {
    /** Whether {@code id} was proposed by an older incarnation of the node. */
    public boolean supersedes(TxnId id) {
        return id.getNodeId() == nodeId && id.getIncarnation() < incarnation;
    }

    public boolean disowns(TxnId id) {
        return supersedes(id)
                && survivors.stream()
                        .noneMatch(last ->
                                last.getIncarnation() == id.getIncarnation() && id.getSerial() <= last.getSerial());
    }
}
