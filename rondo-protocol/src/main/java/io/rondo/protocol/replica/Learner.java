package io.rondo.protocol.replica;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.message.StoreParts;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records decisions and outcomes, and applies each token's outcomes in predecessor order, without reading storage. */
public final class Learner {
    private final Identity self;
    private final Ring ring;
    private final Outbox outbox;
    private final Observer observer;
    private final ReplicaState state;
    private final DependencyWaits waits;
    private final Consumer<Effect> applyListener;
    private final LongSet blockedTokens = new LongOpenHashSet();

    public Learner(
            Identity self,
            Ring ring,
            Outbox outbox,
            Observer observer,
            ReplicaState state,
            DependencyWaits waits,
            Consumer<Effect> applyListener) {
        this.applyListener = applyListener;
        this.self = self;
        this.ring = ring;
        this.outbox = outbox;
        this.observer = observer;
        this.state = state;
        this.waits = waits;
    }

    public void onCommit(Commit commit) {
        if (commit.id().isSliced()) {
            for (int index : listHeldIndexes(commit.tokens())) {
                learnCommit(commit.select(new int[] {index}), new long[] {commit.tokens()[index]});
            }
        } else {
            learnCommit(commit, commit.tokens());
        }
    }

    private void learnCommit(Commit commit, long[] tokens) {
        TxnState txn = state.witnessHeld(commit.id(), tokens);
        if (txn != null) {
            state.learnCommit(txn, commit);
            advanceTokens(txn);
        }
    }

    public void onInvalidate(Invalidate invalidate) {
        if (invalidate.id().isSliced()) {
            for (int index : listHeldIndexes(invalidate.tokens())) {
                learnInvalidation(invalidate.select(new int[] {index}));
            }
        } else {
            learnInvalidation(invalidate);
        }
    }

    private void learnInvalidation(Invalidate invalidate) {
        TxnState txn = state.witnessHeld(invalidate.id(), invalidate.tokens());
        if (txn != null && !isSuperseded(invalidate, txn)) {
            state.learnInvalidation(txn);
            advanceTokens(txn);
        }
    }

    /** Whether a range that has since been forced may have decided {@code invalidate}, and a recovery without it may commit. */
    private boolean isSuperseded(Invalidate invalidate, TxnState txn) {
        Acceptance accepted = txn.getAccepted();
        return ring.predatesLoss(invalidate.id(), invalidate.tokens())
                && (txn.isCommitted()
                        || (accepted != null
                                && !accepted.isInvalidation()
                                && !accepted.ballot().isZero()));
    }

    public void onOutcome(Address sender, Outcome outcome) {
        learnOutcome(outcome);
        if (outcome instanceof StoreOutcome) {
            acknowledgeOutcome(sender, outcome.id(), selectHeldTokens(outcome.getDestinationTokens()));
        }
    }

    /**
     * After the loss of the anchor, a token is omitted if none of its voters has the part. So only a voter takes a part from the anchor,
     * and only while it does not know of such a loss.
     */
    public void onParts(Address sender, StoreParts parts, Consumer<Apply> partListener) {
        if (ring.predatesLoss(parts.id(), parts.anchorToken())) {
            return;
        }
        int[] indexes = IntStream.of(listHeldIndexes(parts.tokens()))
                .filter(index -> ring.getShards(
                                ring.getRange(parts.tokens()[index]), parts.id().getEpoch())
                        .voters()
                        .contains(self.getNodeId()))
                .toArray();
        for (int index : indexes) {
            Apply part = parts.toApply(index);
            learnOutcome(part);
            partListener.accept(part);
        }
        acknowledgeOutcome(sender, parts.id(), parts.selectTokens(indexes));
    }

    /** See {@link ReplicaState#raiseFrontier}. */
    public void raiseFrontier(TokenState token, Timestamp frontier) {
        state.raiseFrontier(token, frontier);
        advanceToken(token);
    }

    private void learnOutcome(Outcome outcome) {
        TxnState txn = state.witnessHeld(outcome.id(), outcome.getDestinationTokens());
        if (txn != null) {
            boolean isNewPart = outcome.id().isSliced() && txn.getEntries()[0].getOutcome() == null;
            state.learnOutcome(txn, outcome);
            advanceTokens(txn);
            if (isNewPart) {
                state.saveUnappliedPart(txn);
            }
        }
    }

    private void acknowledgeOutcome(Address sender, TxnId id, long[] heldTokens) {
        if (heldTokens.length > 0) {
            outbox.send(sender, new OutcomeStored(id, heldTokens));
        }
    }

    private int[] listHeldIndexes(long[] tokens) {
        return IntStream.range(0, tokens.length)
                .filter(index -> state.findRangeOfToken(tokens[index]) != null)
                .toArray();
    }

    /**
     * Makes {@code range} complete. What is behind the new bounds and still unapplied can never commit, and outcomes that
     * waited for the bounds can be applied.
     */
    public void markComplete(RangeState range, Bound bound, int drainedEpoch) {
        state.markComplete(range, bound, drainedEpoch);
        if (range.isCurrent()) {
            observer.onComplete(range.getIndex(), range.getComplete(), range.getDrainedEpoch());
        }
        advanceRange(range);
    }

    /** Examines every pending entry of {@code range}. */
    public void advanceRange(RangeState range) {
        for (TokenEntry entry : range.getEntries()) {
            if (entry.isApplied() || entry.getTxn().isInvalid()) {
                continue;
            }
            if (range.isSettled(entry.getTxn().getId(), entry.getTokenState().getToken())) {
                observer.countEvent(Event.BARRIER_RULED_OUT);
                outbox.deliverLocally(new Invalidate(
                        entry.getTxn().getId(),
                        new long[] {entry.getTokenState().getToken()}));
            } else if (entry.getOutcome() != null) {
                advanceToken(entry.getTokenState());
            }
        }
    }

    private long[] selectHeldTokens(long[] tokens) {
        long[] heldTokens = new long[tokens.length];
        int heldCount = 0;
        for (long token : tokens) {
            if (state.findRangeOfToken(token) != null) {
                heldTokens[heldCount++] = token;
            }
        }
        return Arrays.copyOf(heldTokens, heldCount);
    }

    private void advanceTokens(TxnState txn) {
        for (TokenEntry entry : txn.getEntries()) {
            advanceToken(entry.getTokenState());
        }
    }

    private void advanceToken(TokenState token) {
        RangeState range = token.getRange();
        for (TokenEntry next = findLowestOutcome(token); next != null; next = findLowestOutcome(token)) {
            TokenOutcome part = requireNonNull(next.getOutcome());
            Timestamp predecessor = part.effect().predecessor();
            if (!state.hasReached(range, token.getToken(), predecessor)) {
                awaitPredecessor(range, token.getToken(), predecessor);
                break;
            }
            state.applyOutcome(next, part);
            applyListener.accept(part.effect());
        }
        waits.wake(token.getToken());
    }

    private static @Nullable TokenEntry findLowestOutcome(TokenState token) {
        TokenEntry lowest = null;
        TokenEntry entry = token.getRange().isCurrent() ? token.getFirstPending() : null;
        for (; entry != null; entry = entry.getNextPending()) {
            if (entry.getOutcome() != null
                    && (lowest == null
                            || lowest.getTxn()
                                    .getTimestamp()
                                    .isAfter(entry.getTxn().getTimestamp()))) {
                lowest = entry;
            }
        }
        return lowest;
    }

    private void awaitPredecessor(RangeState range, long token, Timestamp predecessor) {
        // A leaving replica gets no newer transactions and does not need its rows again.
        if (ring.getShards(range.getIndex()).voters().contains(self.getNodeId()) && blockedTokens.add(token)) {
            waits.await(range, token, new Dependencies(predecessor, List.of()), null, _ -> {
                blockedTokens.remove(token);
                TokenState tokenState = state.findToken(token);
                if (tokenState != null) {
                    advanceToken(tokenState);
                }
            });
        }
    }
}
