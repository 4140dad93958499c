package io.rondo.simulator.claim;

import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.txn.TxnId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The context of a reply that the reply itself does not state. */
final class ReceivedRequests implements ClaimChecker {
    private record NodeTxn(int nodeId, TxnId id) {}

    private final Map<NodeTxn, Integer> firstAskedIncarnations = new HashMap<>();
    private @Nullable Message currentRequest;

    @Override
    public void onReceive(Replica receiver, int senderNodeId, Message message) {
        currentRequest = message;
        if (message instanceof PreAccept request) {
            firstAskedIncarnations.putIfAbsent(
                    new NodeTxn(receiver.getNodeId(), request.id()), receiver.getIncarnation());
        }
    }

    @Override
    public void onHandled(Replica receiver, int senderNodeId, Message message) {
        currentRequest = null;
    }

    /** The message that an engine is handling, or null in a timer, after a sync, and for a parked message. */
    @Nullable
    Message findCurrentRequest() {
        return currentRequest;
    }

    /** Whether an earlier incarnation may have journaled a vote on {@code id} and crashed before sending it. */
    boolean mayHaveVotedEarlier(Replica replica, TxnId id) {
        return firstAskedIncarnations.getOrDefault(new NodeTxn(replica.getNodeId(), id), Integer.MAX_VALUE)
                < replica.getIncarnation();
    }
}
