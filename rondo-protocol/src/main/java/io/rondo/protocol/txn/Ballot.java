package io.rondo.protocol.txn;

import java.util.Comparator;

/** Orders the attempts to decide one transaction. {@code origin} and {@code sequence} make each ballot unique. */
public record Ballot(long round, long origin, long sequence) {
    /** The ballot of the original coordinator. */
    public static final Ballot ZERO = new Ballot(0, 0, 0);

    /** The ballot in which that coordinator proposes an outcome to the anchor. Every recovery has a higher one, since its origin is positive. */
    public static final Ballot OUTCOME = new Ballot(1, 0, 0);

    private static final Comparator<Ballot> ORDER = Comparator.comparingLong(Ballot::round)
            .thenComparingLong(Ballot::origin)
            .thenComparingLong(Ballot::sequence);

    public boolean isZero() {
        return round == 0;
    }

    public boolean isAfter(Ballot other) {
        return ORDER.compare(this, other) > 0;
    }
}
