package io.rondo.protocol.txn;

import org.jspecify.annotations.Nullable;

/**
 * A value proposed for a transaction in one ballot.
 *
 * @param micros the commit timestamp, or {@link #INVALID}
 * @param outcome the encoded outcome, if the value commits a transaction with an anchor
 */
public record Acceptance(Ballot ballot, long micros, byte @Nullable [] outcome) {
    public static final long INVALID = Long.MIN_VALUE;

    public Acceptance(Ballot ballot, long micros) {
        this(ballot, micros, null);
    }

    /** This value without the bytes of its outcome, for a receiver that has them. A sliced transaction has at most one outcome. */
    public Acceptance toReference() {
        return new Acceptance(ballot, micros, new byte[0]);
    }

    public boolean isReference() {
        return outcome != null && outcome.length == 0;
    }

    public long countOutcomeBytes() {
        return outcome == null ? 0 : outcome.length;
    }

    public boolean isInvalidation() {
        return micros == INVALID;
    }
}
