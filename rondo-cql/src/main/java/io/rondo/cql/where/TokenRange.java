package io.rondo.cql.where;

import io.rondo.cql.syntax.Relation;

/** The tokens from {@code first} to {@code last}, inclusive. Empty if {@code first} is the greater. */
public record TokenRange(long first, long last) {
    /** Every token that the partitioner produces. */
    public static final TokenRange ALL = new TokenRange(Long.MIN_VALUE + 1, Long.MAX_VALUE);

    private static final TokenRange EMPTY = new TokenRange(1, 0);

    public boolean contains(long token) {
        return first <= token && token <= last;
    }

    /** The tokens of this range for which {@code token operator bound} holds. */
    TokenRange restrict(Relation.Operator operator, long bound) {
        // As in Cassandra, the lowest token as an upper bound is the end of the ring. Tools split scans that way.
        boolean isRingEnd = bound == Long.MIN_VALUE;
        return switch (operator) {
            case GREATER -> bound == Long.MAX_VALUE ? EMPTY : new TokenRange(Math.max(first, bound + 1), last);
            case GREATER_OR_EQUAL -> new TokenRange(Math.max(first, bound), last);
            case LESS -> isRingEnd ? this : new TokenRange(first, Math.min(last, bound - 1));
            case LESS_OR_EQUAL -> isRingEnd ? this : new TokenRange(first, Math.min(last, bound));
            default -> new TokenRange(Math.max(first, bound), Math.min(last, bound));
        };
    }
}
