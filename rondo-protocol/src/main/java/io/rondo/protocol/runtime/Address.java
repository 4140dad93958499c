package io.rondo.protocol.runtime;

import io.rondo.protocol.txn.TxnId;

/** An engine: one event loop of one node. */
public record Address(int nodeId, int loopIndex) {
    public static Address ofCoordinator(TxnId id) {
        return new Address(id.getNodeId(), id.getLoopIndex());
    }
}
