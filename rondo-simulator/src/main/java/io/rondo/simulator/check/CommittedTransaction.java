package io.rondo.simulator.check;

import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the checker knows of a transaction that has committed. */
final class CommittedTransaction {
    final TxnId id;
    final Timestamp timestamp;
    final long[] tokens;

    /** Every distinct dependency set with which the transaction was committed, by token. */
    final Map<Long, List<Dependencies>> dependencySets = new HashMap<>();

    /** The writes of the first execution by token; empty until then. */
    final Map<Long, Effect> effectsByToken = new HashMap<>();

    /** The results of the first execution, in command order. */
    @Nullable
    List<byte[]> results;

    /** Whether an engine has counted a majority of every shard that synced the outcome. */
    boolean isReplicated;

    CommittedTransaction(TxnId id, Timestamp timestamp, long[] tokens) {
        this.id = id;
        this.timestamp = timestamp;
        this.tokens = tokens.clone();
    }

    boolean isExecuted() {
        return results != null;
    }
}
