package io.rondo.protocol.txn;

/**
 * A value proposed for a transaction in one ballot.
 *
 * @param micros the commit timestamp, or {@link #INVALID}
 */
public record Acceptance(Ballot ballot, long micros) {
    public static final long INVALID = Long.MIN_VALUE;

    public boolean isInvalidation() {
        return micros == INVALID;
    }
}
