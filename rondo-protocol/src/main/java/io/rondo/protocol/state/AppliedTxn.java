package io.rondo.protocol.state;

import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;

/**
 * A transaction that is applied to {@code token} and not yet evicted.
 *
 * @param micros the commit timestamp
 * @param position where the journal has the outcome
 * @param votePosition the first journal record that a replay needs to find this replica's vote, or {@link ReplicaState#NO_POSITION}
 */
public record AppliedTxn(TxnId id, long token, long micros, long position, long votePosition) {
    public Timestamp getTimestamp() {
        return id.toTimestamp(micros);
    }

    public boolean hasVote() {
        return votePosition != ReplicaState.NO_POSITION;
    }

    public long getFirstPosition() {
        return Math.min(position, votePosition);
    }
}
