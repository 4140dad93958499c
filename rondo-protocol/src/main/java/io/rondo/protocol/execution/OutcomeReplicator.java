package io.rondo.protocol.execution;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeReplicated;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.ring.Tally;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.runtime.TransferThrottle;
import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Stores the outcome of a transaction over several tokens at a majority of every shard, and then announces that. No
 * barrier passes the transaction earlier, so no range evicts an outcome that another range still needs.
 */
public final class OutcomeReplicator {
    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final Retransmitter retransmitter;
    private final TransferThrottle throttle;
    private final Outbox outbox;
    private final Observer observer;
    private final Map<TxnId, Replication> replications = new HashMap<>();

    public OutcomeReplicator(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            RoundTrips roundTrips,
            Retransmitter retransmitter,
            TransferThrottle throttle,
            Outbox outbox,
            Observer observer) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.retransmitter = retransmitter;
        this.throttle = throttle;
        this.outbox = outbox;
        this.observer = observer;
    }

    /** Sends {@code outcome} to the replicas that may lack it. Nothing is repeated unless a barrier that waits for it calls again. */
    public void replicate(StoreOutcome outcome) {
        Shards[] shards = ring.getShards(outcome.tokens(), outcome.id().getEpoch());
        Replication replication = replications.get(outcome.id());
        if (replication != null && Arrays.equals(replication.shards, shards)) {
            replication.resendIfDue();
        } else {
            removeReplication(outcome.id());
            replication = new Replication(outcome, shards);
            replications.put(outcome.id(), replication);
            replication.start();
        }
        replication.expiry.cancel();
        replication.expiry = scheduler.schedule(
                settings.getProposalLifetimeMicros() + replication.delayMicros, () -> removeReplication(outcome.id()));
    }

    /** Ends a replication that another engine has finished. */
    public void onOutcome(Outcome outcome) {
        if (!(outcome instanceof StoreOutcome) && !replications.isEmpty()) {
            removeReplication(outcome.id());
        }
    }

    public void onStored(Address sender, OutcomeStored reply) {
        Replication replication = replications.get(reply.id());
        if (replication == null) {
            return;
        }
        for (long token : reply.tokens()) {
            replication.stored.add(token, sender.nodeId());
        }
        if (replication.stored.hasMajorityOnEveryToken()) {
            removeReplication(reply.id());
            StoreOutcome outcome = replication.outcome;
            observer.onReplicated(outcome.id());
            OutcomeReplicated announcement = new OutcomeReplicated(outcome.id(), outcome.micros(), outcome.tokens());
            outbox.deliverLocally(announcement);
            outbox.broadcast(announcement);
        }
    }

    public void discardReplies(int nodeId) {
        replications.values().forEach(replication -> replication.stored.removeAnswers(nodeId));
    }

    private void removeReplication(TxnId id) {
        Replication replication = replications.remove(id);
        if (replication != null) {
            replication.broadcastTimer.cancel();
            replication.expiry.cancel();
        }
    }

    private final class Replication {
        final StoreOutcome outcome;
        final Shards[] shards;
        final Tally stored;
        final long delayMicros;
        final Retransmitter.Retry retry = retransmitter.createRetry(() -> {});
        Scheduler.Timer broadcastTimer = Scheduler.Timer.NONE;
        Scheduler.Timer expiry = Scheduler.Timer.NONE;
        long sentMicros;

        Replication(StoreOutcome outcome, Shards[] shards) {
            this.outcome = outcome;
            this.shards = shards;
            this.stored = new Tally(outcome.tokens(), shards);
            this.delayMicros = throttle.getDelayMicros(outcome);
        }

        void start() {
            outbox.deliverLocally(outcome);
            if (delayMicros == 0 || Address.ofCoordinator(outcome.id()).equals(self.getAddress())) {
                broadcastOutcome();
            } else {
                // The other event loops of this node share the message, and need not execute the transaction too.
                outbox.send(self.getNodeId(), outcome);
                broadcastTimer = scheduler.schedule(delayMicros, this::broadcastOutcome);
            }
        }

        void resendIfDue() {
            long intervalMicros =
                    2 * retransmitter.getMaxDelayMicros(roundTrips.getTimeoutMicros(shards)) + delayMicros;
            if (!broadcastTimer.isScheduled()
                    && scheduler.getNowMicros() - sentMicros >= intervalMicros
                    && retry.resend(stored.getMissingNodes(), outcome)) {
                sentMicros = scheduler.getNowMicros();
            }
        }

        private void broadcastOutcome() {
            sentMicros = scheduler.getNowMicros();
            retry.markSent();
            outbox.broadcast(outcome);
        }
    }
}
