package io.rondo.protocol.state;

import io.rondo.protocol.txn.AppliedDigest;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link AppliedTxn}s of one range, in one array. Nearly all are appended, and evicted a second later, without ever being looked
 * up, so the hash index is built only on demand.
 */
final class AppliedLog {
    /** Receives an evicted transaction's token and commit timestamp. */
    @FunctionalInterface
    interface EvictionListener {
        void onEvicted(long token, long micros);
    }

    /** Receives a transaction's token, its commit timestamp, and the journal position of its outcome. */
    @FunctionalInterface
    interface OutcomeVisitor {
        void visitOutcome(long token, long micros, long position);
    }

    private static final int TOKEN = 0;
    private static final int PROPOSED_MICROS = 1;
    private static final int ORIGIN = 2;
    private static final int SEQUENCE = 3;
    private static final int COMMIT_MICROS = 4;
    private static final int POSITION = 5;
    private static final int VOTE_POSITION = 6;
    private static final int FIELD_COUNT = 7;

    private static final int MIN_CAPACITY = 4 * FIELD_COUNT;
    private static final int ABSENT = -1;

    /** An array of this length is reused however empty it is, because the garbage collector copies each new one. */
    private static final int RETAINED_CAPACITY = 32 * FIELD_COUNT;

    /** Most lookups are for a transaction that was just applied, so this much of the end is searched without the index. */
    private static final int RECENT_LENGTH = 8 * FIELD_COUNT;

    private long[] fields = LongArrays.EMPTY_ARRAY;
    private int endOffset;

    /** Open addressing. A slot holds the offset of a record plus 1, or 0. */
    private int[] slots = IntArrays.EMPTY_ARRAY;

    private int indexedEndOffset;

    int size() {
        return endOffset / FIELD_COUNT;
    }

    /** The caller knows that the log lacks {@code txn}. */
    void append(AppliedTxn txn) {
        if (endOffset == fields.length) {
            fields = Arrays.copyOf(fields, Math.max(MIN_CAPACITY, 2 * endOffset));
        }
        writeRecord(endOffset, txn);
        endOffset += FIELD_COUNT;
    }

    /** For {@link CachePrefetcher}: loads the memory of the next record. */
    long loadEnd() {
        return endOffset == fields.length ? 0 : fields[endOffset + TOKEN] + fields[endOffset + VOTE_POSITION];
    }

    /** Adds {@code txn}, or replaces its record. */
    void put(AppliedTxn txn) {
        int offset = findOffset(txn.id(), txn.token());
        if (offset == ABSENT) {
            append(txn);
        } else {
            writeRecord(offset, txn);
        }
    }

    boolean contains(TxnId id, long token) {
        return findOffset(id, token) != ABSENT;
    }

    @Nullable
    AppliedTxn find(TxnId id, long token) {
        int offset = findOffset(id, token);
        return offset == ABSENT ? null : readRecord(offset);
    }

    Stream<AppliedTxn> stream() {
        return IntStream.range(0, size()).mapToObj(index -> readRecord(index * FIELD_COUNT));
    }

    void forEachOutcome(OutcomeVisitor visitor) {
        for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
            visitor.visitOutcome(fields[offset + TOKEN], fields[offset + COMMIT_MICROS], fields[offset + POSITION]);
        }
    }

    void forEachToken(LongConsumer action) {
        for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
            action.accept(fields[offset + TOKEN]);
        }
    }

    /** The digest of the transactions that were proposed from {@code fromMicros} and below {@code toMicros}. */
    AppliedDigest computeDigest(long fromMicros, long toMicros) {
        long firstSum = 0;
        long secondSum = 0;
        for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
            long micros = fields[offset + PROPOSED_MICROS];
            if (fromMicros <= micros && micros < toMicros) {
                firstSum += computeHash(fields[offset + TOKEN], fields[offset + ORIGIN], fields[offset + SEQUENCE]);
                secondSum += computeHash(
                        fields[offset + SEQUENCE], fields[offset + ORIGIN], fields[offset + TOKEN] + micros);
            }
        }
        return new AppliedDigest(fromMicros, firstSum, secondSum);
    }

    /** The first journal record that the transactions need. */
    long findFirstPosition() {
        long position = ReplicaState.NO_POSITION;
        for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
            position = Math.min(position, Math.min(fields[offset + POSITION], fields[offset + VOTE_POSITION]));
        }
        return position;
    }

    /** Removes the transactions whose commit timestamps are below {@code bound}. */
    void evictBelow(Bound bound, EvictionListener listener) {
        int retainedOffset = 0;
        for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
            if (fields[offset + COMMIT_MICROS] < bound.getMicros(fields[offset + TOKEN])) {
                listener.onEvicted(fields[offset + TOKEN], fields[offset + COMMIT_MICROS]);
            } else {
                System.arraycopy(fields, offset, fields, retainedOffset, FIELD_COUNT);
                retainedOffset += FIELD_COUNT;
            }
        }
        if (fields.length > RETAINED_CAPACITY && (retainedOffset == 0 || fields.length > 4 * endOffset)) {
            fields = Arrays.copyOf(fields, Math.max(RETAINED_CAPACITY, 2 * retainedOffset));
        }
        endOffset = retainedOffset;
        slots = IntArrays.EMPTY_ARRAY;
    }

    private int findOffset(TxnId id, long token) {
        int recentOffset = Math.max(0, endOffset - RECENT_LENGTH);
        for (int offset = endOffset - FIELD_COUNT; offset >= recentOffset; offset -= FIELD_COUNT) {
            if (isRecordOf(offset, token, id.origin(), id.sequence())) {
                return offset;
            }
        }
        return recentOffset == 0 ? ABSENT : searchIndex(id, token);
    }

    private boolean isRecordOf(int offset, long token, long origin, long sequence) {
        return fields[offset + SEQUENCE] == sequence
                && fields[offset + ORIGIN] == origin
                && fields[offset + TOKEN] == token;
    }

    private int searchIndex(TxnId id, long token) {

        if (slots.length <= 2 * size()) {
            slots = new int[HashCommon.nextPowerOfTwo(3 * size() + 1)];
            indexedEndOffset = 0;
        }
        for (; indexedEndOffset < endOffset; indexedEndOffset += FIELD_COUNT) {
            int offset = indexedEndOffset;
            slots[findSlot(fields[offset + TOKEN], fields[offset + ORIGIN], fields[offset + SEQUENCE])] = offset + 1;
        }
        return slots[findSlot(token, id.origin(), id.sequence())] - 1;
    }

    /** The slot of the record, or the empty one in which it belongs. */
    private int findSlot(long token, long origin, long sequence) {
        int mask = slots.length - 1;
        for (int slot = (int) HashCommon.mix(HashCommon.mix(token + origin) + sequence) & mask;
                ;
                slot = (slot + 1) & mask) {
            int offset = slots[slot] - 1;
            if (offset == ABSENT || isRecordOf(offset, token, origin, sequence)) {
                return slot;
            }
        }
    }

    private void writeRecord(int offset, AppliedTxn txn) {
        fields[offset + TOKEN] = txn.token();
        fields[offset + PROPOSED_MICROS] = txn.id().micros();
        fields[offset + ORIGIN] = txn.id().origin();
        fields[offset + SEQUENCE] = txn.id().sequence();
        fields[offset + COMMIT_MICROS] = txn.micros();
        fields[offset + POSITION] = txn.position();
        fields[offset + VOTE_POSITION] = txn.votePosition();
    }

    private AppliedTxn readRecord(int offset) {
        return new AppliedTxn(
                new TxnId(fields[offset + PROPOSED_MICROS], fields[offset + ORIGIN], fields[offset + SEQUENCE]),
                fields[offset + TOKEN],
                fields[offset + COMMIT_MICROS],
                fields[offset + POSITION],
                fields[offset + VOTE_POSITION]);
    }

    private static long computeHash(long first, long second, long third) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(first) + second) + third);
    }
}
