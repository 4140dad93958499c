package io.rondo.protocol.execution;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeDecided;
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
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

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

    /** Repeats the outcome of {@code id} now, for the tokens of which no majority has stored it. */
    public void resend(TxnId id) {
        Replication replication = replications.get(id);
        if (replication != null) {
            replication.resend();
        }
    }

    /** Repeats the outcome of {@code id} where that is due, and returns whether this engine is replicating it. */
    boolean continueReplication(TxnId id) {
        Replication replication = replications.get(id);
        if (replication != null) {
            replication.resendIfDue();
        }
        return replication != null;
    }

    /** Ends a replication that another engine has finished. */
    public void onOutcome(Outcome outcome) {
        Replication replication =
                outcome instanceof StoreOutcome || replications.isEmpty() ? null : replications.get(outcome.id());
        // A part of a sliced transaction proves its replication only on the anchor.
        if (replication != null
                && (!outcome.id().isSliced() || outcome.tokens()[0] == replication.outcome.getAnchorToken())) {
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
        if (replication.isComplete()) {
            removeReplication(reply.id());
            StoreOutcome outcome = replication.outcome;
            observer.onReplicated(outcome.id());
            OutcomeReplicated announcement =
                    new OutcomeReplicated(outcome.id(), outcome.micros(), outcome.getDestinationTokens());
            outbox.deliverLocally(announcement);
            outbox.broadcast(announcement);
        }
    }

    public void discardReplies(int nodeId) {
        for (Replication replication : replications.values()) {
            replication.stored.removeAnswers(nodeId);
            replication.storedPrefixLength = 0;
        }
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

        /** A node can lack both the whole outcome of a sliced transaction and parts of it. */
        final Retransmitter.Retry anchorRetry = retransmitter.createRetry(() -> {});

        Scheduler.Timer broadcastTimer = Scheduler.Timer.NONE;
        Scheduler.Timer expiry = Scheduler.Timer.NONE;
        long sentMicros;
        long nextCheckMicros = Long.MIN_VALUE;

        /** So many leading tokens have a majority, which spares each reply a pass over a whole batch. */
        int storedPrefixLength;

        Replication(StoreOutcome outcome, Shards[] shards) {
            this.outcome = outcome;
            this.shards = shards;
            this.stored = new Tally(outcome.tokens(), shards);
            this.delayMicros = throttle.getDelayMicros(outcome);
        }

        void start() {
            outbox.deliverLocally(outcome);
            if (outcome.id().isSliced()) {
                outbox.sendToReplicas(new OutcomeDecided(outcome.id(), outcome.getAnchorToken()));
            }
            if (delayMicros == 0 || Address.ofCoordinator(outcome.id()).equals(self.getAddress())) {
                broadcastOutcome();
            } else {
                // The other event loops of this node share the message, and need not execute the transaction too.
                if (!outcome.id().isSliced()) {
                    outbox.send(self.getNodeId(), outcome);
                }
                broadcastTimer = scheduler.schedule(delayMicros, this::broadcastOutcome);
            }
        }

        /** The replicas of each token may ask, and the check takes time for each token, so it runs once in a timeout. */
        void resendIfDue() {
            long nowMicros = scheduler.getNowMicros();
            if (nowMicros < nextCheckMicros) {
                return;
            }
            long timeoutMicros = roundTrips.getTimeoutMicros(shards);
            nextCheckMicros = nowMicros + timeoutMicros;
            if (nowMicros - sentMicros >= 2 * retransmitter.getMaxDelayMicros(timeoutMicros) + delayMicros) {
                resend();
            }
        }

        void resend() {
            if (!broadcastTimer.isScheduled()
                    && (outcome.id().isSliced() ? resendSlices() : retry.resend(stored.getMissingNodes(), outcome))) {
                sentMicros = scheduler.getNowMicros();
            }
        }

        boolean isComplete() {
            while (storedPrefixLength < shards.length && isStored(storedPrefixLength)) {
                storedPrefixLength++;
            }
            return storedPrefixLength == shards.length;
        }

        private boolean isStored(int index) {
            return shards[index].hasMajority(stored.getMask(index));
        }

        private boolean resendSlices() {
            int anchorIndex = outcome.anchorIndex();
            int[] indexes = IntStream.range(0, shards.length)
                    .filter(index -> index != anchorIndex && !isStored(index))
                    .toArray();
            IntSet nodeIds = new IntOpenHashSet();
            IntStream.of(indexes).forEach(index -> nodeIds.addAll(getMissingNodes(index)));
            boolean isWholeResent = !isStored(anchorIndex) && anchorRetry.resend(getMissingNodes(anchorIndex), outcome);
            return retry.resend(nodeIds, outcome.selectParts(indexes)) || isWholeResent;
        }

        private IntSet getMissingNodes(int index) {
            return shards[index].getNodeIds(~stored.getMask(index));
        }

        private void broadcastOutcome() {
            sentMicros = scheduler.getNowMicros();
            retry.markSent();

            if (outcome.id().isSliced()) {

                outbox.sendToReplicas(outcome.selectParts(IntStream.range(0, shards.length)
                        .filter(index -> index != outcome.anchorIndex())
                        .toArray()));
            } else {
                outbox.broadcast(outcome);
            }
        }
    }
}
