package io.rondo.protocol.replica;

import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.TransferThrottle;
import io.rondo.protocol.state.AppliedTxn;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** Tells other engines what became of transactions. Applied outcomes come from the journal. */
public final class DecisionSource {
    private final Ring ring;
    private final TransferThrottle throttle;
    private final Outbox outbox;
    private final ReplicaState state;

    public DecisionSource(Ring ring, TransferThrottle throttle, Outbox outbox, ReplicaState state) {
        this.ring = ring;
        this.throttle = throttle;
        this.outbox = outbox;
        this.state = state;
    }

    /**
     * Sends all that this engine knows of the decision on {@code id}, and returns whether it knows one.
     *
     * @param tokens exactly one if {@code id} is sliced
     */
    public boolean sendDecision(Address receiver, TxnId id, long[] tokens) {
        TxnState txn = state.findTxn(id, tokens[0]);
        Message.ForTransaction whole =
                txn == null ? null : txn.hasOutcome() ? txn.getUnreplicatedOutcome() : txn.getCommit();
        if (whole != null) {
            sendThrottled(receiver, whole);
            return true;
        }
        return sendParts(receiver, id, tokens) || sendInvalidation(receiver, id, tokens);
    }

    private boolean sendInvalidation(Address receiver, TxnId id, long[] tokens) {
        TxnState txn = state.findTxn(id, tokens[0]);
        boolean isInvalid = txn != null && txn.isInvalid();
        for (long token : tokens) {
            RangeState range = state.findRangeOfToken(token);
            // Above the watermark, a transaction that was applied here would still be in memory.
            isInvalid |= range != null
                    && range.isSettled(id, token)
                    && id.micros() >= range.getWatermarkMicros(token)
                    && !ring.predatesLoss(id, token);
        }
        if (isInvalid) {
            // The coordinator of a batch with mixed replica sets counts this answer as durable.
            outbox.runAfterSync(() -> outbox.send(receiver, new Invalidate(id, tokens)));
        }
        return isInvalid;
    }

    public void onFetch(Address sender, RangeState range, Fetch fetch) {
        for (TxnId id : fetch.ids()) {
            TxnState txn = state.findTxn(id, fetch.token());
            if (txn != null && txn.getOrder() != null) {
                sendThrottled(sender, txn.getOrder());
            }
            sendDecision(sender, id, fetch.tokens());
        }
        // The search visits the whole range, so a token that has nothing newer must not start it. A sender that
        // lacks an evicted outcome could apply none of the later ones, and copies the range instead.
        if (fetch.through().isAfter(fetch.after())
                && state.getFrontier(range, fetch.token()).isAfter(fetch.after())
                && !range.getHistory()
                        .hasTransactionAbove(fetch.token(), fetch.after().micros())) {
            sendApplied(
                    sender,
                    range,
                    range.findApplied(txn -> txn.token() == fetch.token()
                            && txn.getTimestamp().isAfter(fetch.after())
                            && !txn.getTimestamp().isAfter(fetch.through())));
        }
    }

    /** Returns whether this engine knows the outcome of {@code id} to be replicated. */
    private boolean sendParts(Address receiver, TxnId id, long[] tokens) {
        boolean hasApplied = false;
        for (long token : tokens) {
            RangeState range = state.findRangeOfToken(token);
            AppliedTxn applied = range != null && state.hasApplied(id, token) ? range.findApplied(id, token) : null;
            if (range != null && applied != null) {
                sendApplied(receiver, range, List.of(applied));
                hasApplied = true;
            }
        }
        TxnState txn = state.findTxn(id, tokens[0]);
        if (txn == null || !txn.hasOutcome()) {
            return hasApplied;
        }
        List<Outcome> unapplied = txn.getStoredOutcomes();
        if (id.isSliced()) {
            // After the loss of the anchor, a replica that a crash has left without the part would promise that nobody
            // has it.
            outbox.runAfterSync(() -> unapplied.forEach(part -> sendThrottled(receiver, part)));
        } else {
            unapplied.forEach(part -> sendThrottled(receiver, part));
        }
        if (!hasApplied && unapplied.isEmpty()) {
            outbox.send(receiver, txn.createAnnouncement(tokens));
        }
        return true;
    }

    private void sendApplied(Address receiver, RangeState range, List<AppliedTxn> txns) {
        state.readApplied(
                range,
                txns.stream().mapToLong(AppliedTxn::position).toArray(),
                1,
                applied -> applied.toMessages().forEach(outcome -> sendThrottled(receiver, outcome)));
    }

    private void sendThrottled(Address receiver, Message.ForTransaction decision) {
        if (throttle.tryStartReply(receiver, decision)) {
            outbox.send(receiver, decision);
        }
    }
}
