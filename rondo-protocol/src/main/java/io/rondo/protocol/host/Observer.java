package io.rondo.protocol.host;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** Receives an engine's events, for metrics and for the simulator's invariant checks. */
public interface Observer {
    default void onEvent(Event event, int count) {}

    default void countEvent(Event event) {
        onEvent(event, 1);
    }

    /** Counts {@code failure} and reports it. */
    default void failRequest(Callback<?> callback, Failure failure) {
        countEvent(
                switch (failure) {
                    case UNAVAILABLE -> Event.REQUEST_UNAVAILABLE;
                    case TIMEOUT -> Event.REQUEST_TIMED_OUT;
                    case STALE_SCHEMA -> Event.REQUEST_STALE_SCHEMA;
                    default -> Event.REQUEST_OVERLOADED;
                });
        callback.onFailure(failure);
    }

    /** A request is about to be held or refused for {@code reason}. */
    default void onLimitReached(Failure reason) {}

    /** This engine proposes a transaction. */
    default void onProposed(TxnId id, long[] tokens, int commandCount) {}

    /** This engine derived a decision from votes or acceptances. {@code dependencies} has one entry for each token. */
    default void onCommitted(TxnId id, Timestamp timestamp, long[] tokens, List<Dependencies> dependencies) {}

    /** The transaction that this engine has just proposed has the anchor {@code token}. */
    default void onAnchored(TxnId id, long token) {}

    /** This engine derived the order of a transaction with an anchor, which commits with the first call of {@link #onExecuted}. */
    default void onOrdered(Commit order) {
        onCommitted(order.id(), order.getTimestamp(), order.tokens(), order.dependencies());
    }

    /** This engine decided that a transaction never commits or, if it is sliced, that it never does on the tokens of {@code invalidation}. */
    default void onInvalidated(Invalidate invalidation) {}

    /** This engine proposes {@code outcome} to the anchor of a sliced transaction. No message carries its results. */
    default void onOutcomeProposed(StoreOutcome outcome) {}

    /** This engine executed a transaction or, if that has an anchor, counted a majority that accepted the outcome. */
    default void onExecuted(Outcome outcome) {}

    /** This engine has counted a majority of every shard that synced the outcome of a transaction with several tokens. */
    default void onReplicated(TxnId id) {}

    /** This replica holds a part of an outcome, or the news of it, without the whole outcome. Not called for journal replay. */
    default void onReplicationAssumed(TxnId id, long token) {}

    /** This replica applied a transaction to one token. Not called for journal replay or catch-up. */
    default void onApplied(TxnId id, Timestamp timestamp, Effect effect) {}

    /** A scrub found that this replica and {@code peerNodeId} hold different rows for {@code token}. */
    default void onReplicasDiffer(int range, long token, int peerNodeId) {}

    /** This replica has applied every transaction of {@code range} below either bound that will ever commit. */
    default void onComplete(int range, Bound complete, int drainedEpoch) {}
}
