package io.rondo.protocol.state;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnRef;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as witnessed on one token. It is pending until it is applied or invalid. Once it is applied and replicated, only
 * the range's {@link AppliedLog} has it. An invalid one awaits eviction.
 */
public final class TokenEntry {
    public static final long NO_VOTE = Long.MIN_VALUE;

    final TxnState txn;
    final TokenState token;
    long voteMicros = NO_VOTE;

    /** The position of the short vote record, to which the record of the outcome can refer, or 0. */
    long votePosition;

    /** The {@linkplain Apply#delta delta} of {@link #outcome}. */
    byte @Nullable [] outcomeDelta;

    /** The dependencies of the coordinator's own vote. They never leave the engine, so they can grow until it commits. */
    Dependencies memberDependencies = Dependencies.NONE;

    boolean isMemberVoteOpen;

    @Nullable
    TokenOutcome outcome;

    boolean isApplied;

    @Nullable
    TokenEntry nextPending;

    @Nullable
    TokenEntry previousInRange;

    @Nullable
    TokenEntry nextInRange;

    TokenEntry(TxnState txn, TokenState token) {
        this.txn = txn;
        this.token = token;
    }

    public TxnState getTxn() {
        return txn;
    }

    public TokenState getTokenState() {
        return token;
    }

    public TxnRef toRef() {
        return new TxnRef(txn.id, token.token);
    }

    public long getVoteMicros() {
        return voteMicros;
    }

    /** The final dependencies of the coordinator's own vote, for a fast path. Later votes are above this transaction. */
    public Dependencies closeMemberVote() {
        isMemberVoteOpen = false;
        return memberDependencies;
    }

    /** Whether this replica has given nobody dependencies for the transaction, and the only ones that it holds can still grow. */
    boolean hasOpenDependencies() {
        return isMemberVoteOpen && txn.hasOnlyVotes();
    }

    /** The outcome on this token, from its arrival until it is applied. */
    public @Nullable TokenOutcome getOutcome() {
        return outcome;
    }

    public boolean isApplied() {
        return isApplied;
    }

    public @Nullable TokenEntry getNextPending() {
        return nextPending;
    }

    /**
     * Whether a frontier of {@code watermarkMicros} covers this transaction, or it never commits. One that may commit above the watermark
     * must stay in this replica's votes and dependencies, because the other voters may have answered before they witnessed it.
     */
    boolean isEvictable(long watermarkMicros) {
        if (!isApplied && (txn.isInvalid() || token.range.isSettled(txn.id, token.token))) {
            return txn.id.micros() < watermarkMicros;
        }
        return txn.isCommitted() && txn.decidedMicros < watermarkMicros;
    }
}
