package io.rondo.protocol.state;

import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One slot for each token that has a transaction in memory: the last applied timestamp, until that is evicted, and the index of the
 * {@link TokenState}, while there is one. A lookup costs one cache miss: the table is one array with linear probing.
 */
final class TokenTable {
    private static final int TOKEN = 0;
    private static final int MICROS = 1;
    private static final int ORIGIN = 2;
    private static final int SEQUENCE = 3;
    private static final int STATE_INDEX = 4;
    private static final int FIELD_COUNT = 5;
    private static final int MIN_SLOT_COUNT = 8;

    /** Few tokens have a state at once, so this stays in the processor's cache. Element 0 is null. */
    private final ArrayList<@Nullable TokenState> states = new ArrayList<>();

    private final IntArrayList freeStateIndexes = new IntArrayList();
    private long[] fields = new long[MIN_SLOT_COUNT * FIELD_COUNT];
    private int slotCount = MIN_SLOT_COUNT;
    private int size;

    TokenTable() {
        states.add(null);
    }

    /** The last applied timestamp of {@code token}, or {@link Timestamp#ZERO}. */
    Timestamp getLastApplied(long token) {
        return readTimestamp(findOffset(token));
    }

    /** The same as a comparison with {@link #getLastApplied}, without an allocation. */
    boolean isLastApplied(long token, Timestamp timestamp) {
        int offset = findOffset(token);
        return fields[offset + ORIGIN] != 0
                && fields[offset + MICROS] == timestamp.micros()
                && fields[offset + ORIGIN] == timestamp.origin()
                && fields[offset + SEQUENCE] == timestamp.sequence();
    }

    long getLastAppliedMicros(long token) {
        return fields[findOffset(token) + MICROS];
    }

    @Nullable
    TokenState findState(long token) {
        return states.get((int) fields[findOffset(token) + STATE_INDEX]);
    }

    TokenState getOrCreateState(RangeState range, long token) {
        int offset = findOrAddSlot(token);
        TokenState state = states.get((int) fields[offset + STATE_INDEX]);
        if (state == null) {
            state = new TokenState(token, range, readTimestamp(offset));
            if (freeStateIndexes.isEmpty()) {
                freeStateIndexes.push(states.size());
                states.add(null);
            }
            fields[offset + STATE_INDEX] = freeStateIndexes.topInt();
            states.set(freeStateIndexes.popInt(), state);
        }
        return state;
    }

    /** {@code token} must have a state. */
    void removeState(long token) {
        int offset = findOffset(token);
        freeStateIndexes.push((int) fields[offset + STATE_INDEX]);
        states.set(freeStateIndexes.topInt(), null);
        fields[offset + STATE_INDEX] = 0;
        removeSlotIfEmpty(offset);
    }

    /** For {@link CachePrefetcher}. */
    long loadSlot(long token) {
        int offset = getHomeOffset(token);
        return fields[offset + TOKEN] + fields[offset + STATE_INDEX];
    }

    void raiseLastApplied(long token, Timestamp timestamp) {
        int offset = findOrAddSlot(token);
        if (timestamp.micros() > fields[offset + MICROS] || timestamp.isAfter(readTimestamp(offset))) {
            writeTimestamp(offset, timestamp);
        }
    }

    /** Forgets the last applied timestamp of {@code token}, unless it is above {@code micros}. */
    void evictThrough(long token, long micros) {
        int offset = findOffset(token);
        if (!isEmpty(offset) && fields[offset + MICROS] <= micros) {
            writeTimestamp(offset, Timestamp.ZERO);
            removeSlotIfEmpty(offset);
        }
    }

    /** The offset of the slot of {@code token}, or of the empty one in which it belongs. */
    private int findOffset(long token) {
        int offset = getHomeOffset(token);
        while (fields[offset + TOKEN] != token && !isEmpty(offset)) {
            offset = getNextOffset(offset);
        }
        return offset;
    }

    /** The caller must fill a new slot. */
    private int findOrAddSlot(long token) {
        if (size >= slotCount / 2) {
            resizeTable(2 * slotCount);
        }
        int offset = findOffset(token);
        if (isEmpty(offset)) {
            fields[offset + TOKEN] = token;
            size++;
        }
        return offset;
    }

    /** Moves back each later slot of the cluster whose probe sequence passes the gap. */
    private void removeSlotIfEmpty(int offset) {
        if (!isEmpty(offset)) {
            return;
        }
        int gapOffset = offset;
        for (int next = getNextOffset(offset); !isEmpty(next); next = getNextOffset(next)) {
            if (getDistance(getHomeOffset(fields[next + TOKEN]), next) >= getDistance(gapOffset, next)) {
                System.arraycopy(fields, next, fields, gapOffset, FIELD_COUNT);
                gapOffset = next;
            }
        }
        Arrays.fill(fields, gapOffset, gapOffset + FIELD_COUNT, 0);
        if (--size < slotCount / 16 && slotCount > MIN_SLOT_COUNT) {
            resizeTable(slotCount / 2);
        }
    }

    private void resizeTable(int newSlotCount) {
        long[] oldFields = fields;
        slotCount = newSlotCount;
        fields = new long[slotCount * FIELD_COUNT];
        for (int offset = 0; offset < oldFields.length; offset += FIELD_COUNT) {
            if (!isEmpty(oldFields, offset)) {
                System.arraycopy(oldFields, offset, fields, findOffset(oldFields[offset + TOKEN]), FIELD_COUNT);
            }
        }
    }

    private Timestamp readTimestamp(int offset) {
        return fields[offset + ORIGIN] == 0
                ? Timestamp.ZERO
                : new Timestamp(fields[offset + MICROS], fields[offset + ORIGIN], fields[offset + SEQUENCE]);
    }

    private void writeTimestamp(int offset, Timestamp timestamp) {
        fields[offset + MICROS] = timestamp.micros();
        fields[offset + ORIGIN] = timestamp.origin();
        fields[offset + SEQUENCE] = timestamp.sequence();
    }

    private boolean isEmpty(int offset) {
        return isEmpty(fields, offset);
    }

    /** No transaction has the origin 0. */
    private static boolean isEmpty(long[] slots, int offset) {
        return (slots[offset + ORIGIN] | slots[offset + STATE_INDEX]) == 0;
    }

    private int getHomeOffset(long token) {
        return ((int) HashCommon.mix(token) & (slotCount - 1)) * FIELD_COUNT;
    }

    private int getNextOffset(int offset) {
        return offset + FIELD_COUNT == fields.length ? 0 : offset + FIELD_COUNT;
    }

    private int getDistance(int fromOffset, int toOffset) {
        return toOffset - fromOffset + (toOffset < fromOffset ? fields.length : 0);
    }
}
