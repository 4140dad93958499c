package io.rondo.protocol.execution;

import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.ring.Tally;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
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

    private final Ring ring;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final Retransmitter retransmitter;
    private final Outbox outbox;
    private final Observer observer;
    private final Map<TxnId, Replication> replications = new HashMap<>();

    public OutcomeReplicator(
            Ring ring,
            Scheduler scheduler,
            RoundTrips roundTrips,
            Retransmitter retransmitter,
            Outbox outbox,
            Observer observer) {
        this.ring = ring;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.retransmitter = retransmitter;
        this.outbox = outbox;
        this.observer = observer;
    }

    /** Sends {@code outcome}, unless that was just done. There is no retry: a barrier that waits for it calls again. */
    public void replicate(StoreOutcome outcome) {
        TxnId id = outcome.id();
        if (!replications.containsKey(id)) {
            Shards[] shards = ring.getShards(outcome.tokens(), id.getEpoch());
            long lifetimeMicros = retransmitter.getMaxDelayMicros(roundTrips.getTimeoutMicros(shards)) * 2;
            Scheduler.Timer expiry = scheduler.schedule(lifetimeMicros, () -> replications.remove(id));
            replications.put(id, new Replication(outcome, new Tally(outcome.tokens(), shards), expiry));
            outbox.deliverLocally(outcome);
            outbox.broadcast(outcome);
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
            observer.onReplicated(outcome.id());
            OutcomeReplicated announcement = new OutcomeReplicated(outcome.id(), outcome.micros(), outcome.tokens());
            outbox.deliverLocally(announcement);
            outbox.broadcast(announcement);
        }
    }
}
