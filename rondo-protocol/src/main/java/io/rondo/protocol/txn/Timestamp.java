package io.rondo.protocol.txn;

/** A point in the execution order: microseconds, with ties broken by the fields of a {@link TxnId}. */
public record Timestamp(long micros, long origin, long sequence) implements Comparable<Timestamp> {
    public static final Timestamp ZERO = createBound(0);

    /** A rebased timestamp is cluster time plus this, about 2,300 years. That orders it after those of any wrong clock. */
    public static final long REBASE_OFFSET_MICROS = 1L << 56;

    /** The cluster time of {@code timestampMicros}, which may be rebased. */
    public static long toClusterMicros(long timestampMicros) {
        return timestampMicros >= REBASE_OFFSET_MICROS ? timestampMicros - REBASE_OFFSET_MICROS : timestampMicros;
    }

    /** The point just below every transaction at {@code micros}. */
    public static Timestamp createBound(long micros) {
        return new Timestamp(micros, 0, 0);
    }

    public static Timestamp max(Timestamp first, Timestamp second) {
        return second.isAfter(first) ? second : first;
    }

    public boolean isBound() {
        return origin == 0;
    }

    /** Whether this is the timestamp of a {@linkplain TxnId#isSliced sliced} transaction. */
    public boolean isSliced() {
        return new TxnId(micros, origin, sequence).isSliced();
    }

    public boolean belongsTo(TxnId id) {
        return origin == id.origin() && sequence == id.sequence();
    }

    public boolean isAfter(Timestamp other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Timestamp other) {
        if (micros != other.micros) {
            return Long.compare(micros, other.micros);
        }
        return origin != other.origin ? Long.compare(origin, other.origin) : Long.compare(sequence, other.sequence);
    }
}
