package io.rondo.protocol.txn;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one attempt to commit a transaction.
 *
 * @param micros the proposed timestamp {@code t0}
 * @param origin the coordinator's node ID and incarnation, and the topology epoch; never 0
 * @param sequence the {@linkplain #getSerial serial number}, and the flag of a {@linkplain #isSliced sliced} transaction
 */
public record TxnId(long micros, long origin, long sequence) {
    public static final int MAX_NODE_ID = (1 << 19) - 1;
    public static final int MAX_INCARNATION = (1 << 20) - 1;
    public static final int MAX_EPOCH = (1 << 24) - 1;

    private static final long SLICED_FLAG = 1L << 62;

    public static TxnId create(long micros, int nodeId, int incarnation, int epoch, long sequence) {
        return new TxnId(micros, createOrigin(nodeId, incarnation, epoch), sequence);
    }

    public static long createOrigin(int nodeId, int incarnation, int epoch) {
        return (long) nodeId << 44 | (long) incarnation << 24 | epoch;
    }

    /** The {@code count}th sequence of the event loop {@code loopIndex}. */
    public static long createSequence(long count, int loopIndex) {
        return count * Long.SIZE + loopIndex;
    }

    /** The same ID for a sliced transaction, which requires the feature level of release 0.8.0. */
    public TxnId toSliced() {
        return new TxnId(micros, origin, sequence | SLICED_FLAG);
    }

    /**
     * Whether each replica gets only the slice of its own tokens. Replicas keep a separate state for each token of such a transaction,
     * which can be invalid on some and committed on others. The flag is in the ID because a replica may know nothing else.
     */
    public boolean isSliced() {
        return (sequence & SLICED_FLAG) != 0;
    }

    /** Unique in the incarnation, and increasing in the journal order of each event loop. */
    public long getSerial() {
        return sequence & ~SLICED_FLAG;
    }

    /** The event loop of the coordinator. */
    public int getLoopIndex() {
        return (int) (sequence % Long.SIZE);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(HashCommon.mix(sequence ^ Long.rotateLeft(origin, 16)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TxnId id && sequence == id.sequence && origin == id.origin;
    }

    public int getNodeId() {
        return (int) (origin >>> 44);
    }

    public int getIncarnation() {
        return (int) (origin >>> 24) & MAX_INCARNATION;
    }

    public int getEpoch() {
        return (int) origin & MAX_EPOCH;
    }

    /** The timestamp of this transaction if it commits at {@code commitMicros}. */
    public Timestamp toTimestamp(long commitMicros) {
        return new Timestamp(commitMicros, origin, sequence);
    }

    @Override
    public String toString() {
        return "n" + getNodeId() + "." + getIncarnation() + (isSliced() ? "#s" : "#") + getSerial() + "@" + micros + "e"
                + getEpoch();
    }
}
