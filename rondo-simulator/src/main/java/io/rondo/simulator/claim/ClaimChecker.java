package io.rondo.simulator.claim;

import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import io.rondo.simulator.core.Violation;
import java.util.List;

/** Receives the steps of all engines, and throws a {@link Violation} at the first that breaks its rule. */
public interface ClaimChecker {
    /** {@code replica} has recovered its journal, and has not replayed it. */
    default void onStart(Replica replica) {}

    /** {@code receiver} is about to handle {@code message}. */
    default void onReceive(Replica receiver, int senderNodeId, Message message) {}

    /** {@code receiver} has handled {@code message}. */
    default void onHandled(Replica receiver, int senderNodeId, Message message) {}

    default void onSend(Replica sender, int receiverNodeId, Message message) {}

    /** {@code replica} has derived a commit from replies, not from its journal. */
    default void onCommit(Replica replica, TxnId id, long micros, long[] tokens) {}

    default void onAnchor(TxnId id, long token) {}

    default void onInvalidation(Replica replica, TxnId id, long[] tokens) {}

    default void onExecution(Timestamp timestamp, List<Effect> effects) {}

    default void onReplication(Replica replica, TxnId id) {}

    default void onCompletion(Replica replica, int range, Bound complete, int drainedEpoch) {}

    /** {@code replica} gives {@code status} to the driver of range moves. */
    default void onStatus(Replica replica, RangeStatus status) {}
}
