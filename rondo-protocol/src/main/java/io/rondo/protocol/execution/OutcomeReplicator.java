package io.rondo.protocol.execution;

import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.ring.Tally;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.txn.TxnId;
import java.util.HashMap;
import java.util.Map;

/**
 * Stores the outcome of a transaction over several tokens at a majority of every shard, and then announces that. No
 * barrier passes the transaction earlier, so no range evicts an outcome that another range still needs.
 */
public final class OutcomeReplicator {
    private record Replication(StoreOutcome outcome, Tally stored, Scheduler.Timer expiry) {}

    private final Context context;
    private final Map<TxnId, Replication> replications = new HashMap<>();

    public OutcomeReplicator(Context context) {
        this.context = context;
    }

    /** Sends {@code outcome}, unless that was just done. There is no retry: a barrier that waits for it calls again. */
    public void replicate(StoreOutcome outcome) {
        TxnId id = outcome.id();
        if (!replications.containsKey(id)) {
            Shards[] shards = context.getRing().getShards(outcome.tokens(), id.getEpoch());
            long lifetimeMicros =
                    context.getPeers().getBackoffMicros(context.getPeers().getTimeoutMicros(shards), 10) * 2;
            Scheduler.Timer expiry = context.getScheduler().schedule(lifetimeMicros, () -> replications.remove(id));
            replications.put(id, new Replication(outcome, new Tally(outcome.tokens(), shards), expiry));
            context.deliverLocally(outcome);
            context.broadcast(outcome);
        }
    }

    public void onStored(Address sender, OutcomeStored reply) {
        Replication replication = replications.get(reply.id());
        if (replication == null) {
            return;
        }
        for (long token : reply.tokens()) {
            replication.stored().add(token, sender.nodeId());
        }
        if (replication.stored().hasMajorityOnEveryToken()) {
            replications.remove(reply.id());
            replication.expiry().cancel();
            StoreOutcome outcome = replication.outcome();
            context.getObserver().onReplicated(outcome.id());
            OutcomeReplicated announcement = new OutcomeReplicated(outcome.id(), outcome.micros(), outcome.tokens());
            context.deliverLocally(announcement);
            context.broadcast(announcement);
        }
    }
}
