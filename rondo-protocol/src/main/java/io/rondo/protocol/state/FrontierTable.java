package io.rondo.protocol.state;

import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The timestamp of the last applied transaction of each token, until that is evicted. A lookup costs one cache miss: the table is
 * one array with linear probing. A slot is empty if its origin is 0, which no transaction has.
 */
final class FrontierTable {
    private static final int TOKEN = 0;
    private static final int MICROS = 1;
    private static final int ORIGIN = 2;
    private static final int SEQUENCE = 3;
    private static final int FIELD_COUNT = 4;

    private static final int MIN_SLOT_COUNT = 8;

    private long[] fields = new long[MIN_SLOT_COUNT * FIELD_COUNT];
    private int size;

    /** The last applied timestamp of {@code token}, or {@link Timestamp#ZERO}. */
    Timestamp getLastApplied(long token) {
        int offset = findOffset(token);
        return isEmpty(offset) ? Timestamp.ZERO : readTimestamp(offset);
    }

    long getLastAppliedMicros(long token) {
        int offset = findOffset(token);
        return isEmpty(offset) ? 0 : fields[offset + MICROS];
    }

    /** For {@link CachePrefetcher}. */
    long loadSlot(long token) {
        int offset = getHomeOffset(token);
        return fields[offset + TOKEN] + fields[offset + SEQUENCE];
    }

    void raiseLastApplied(long token, Timestamp timestamp) {
        int offset = findOffset(token);
        if (isEmpty(offset)) {
            size++;
        } else if (!timestamp.isAfter(readTimestamp(offset))) {
            return;
        }
        fields[offset + TOKEN] = token;
        fields[offset + MICROS] = timestamp.micros();
        fields[offset + ORIGIN] = timestamp.origin();
        fields[offset + SEQUENCE] = timestamp.sequence();
        if (size > getSlotCount() / 2) {
            resizeTable(2 * getSlotCount());
        }
    }

    /** Forgets {@code token}, unless its last applied timestamp is above {@code micros}. */
    void evictThrough(long token, long micros) {
        int offset = findOffset(token);
        if (!isEmpty(offset) && fields[offset + MICROS] <= micros) {
            clearSlot(offset);
            if (--size < getSlotCount() / 16 && getSlotCount() > MIN_SLOT_COUNT) {
                resizeTable(getSlotCount() / 2);
            }
        }
    }

    /** The offset of the slot of {@code token}, or of the empty one in which it belongs. */
    private int findOffset(long token) {
        int offset = getHomeOffset(token);
        while (!isEmpty(offset) && fields[offset + TOKEN] != token) {
            offset = wrapOffset(offset + FIELD_COUNT);
        }
        return offset;
    }

    /** Moves back each later slot of the cluster whose probe sequence passes the gap. */
    private void clearSlot(int offset) {
        int gapOffset = offset;
        for (int next = wrapOffset(offset + FIELD_COUNT); !isEmpty(next); next = wrapOffset(next + FIELD_COUNT)) {
            if (wrapOffset(next - getHomeOffset(fields[next + TOKEN])) >= wrapOffset(next - gapOffset)) {
                System.arraycopy(fields, next, fields, gapOffset, FIELD_COUNT);
                gapOffset = next;
            }
        }
        fields[gapOffset + ORIGIN] = 0;
    }

    private void resizeTable(int slotCount) {
        long[] oldFields = fields;
        fields = new long[slotCount * FIELD_COUNT];
        for (int offset = 0; offset < oldFields.length; offset += FIELD_COUNT) {
            if (oldFields[offset + ORIGIN] != 0) {
                System.arraycopy(oldFields, offset, fields, findOffset(oldFields[offset + TOKEN]), FIELD_COUNT);
            }
        }
    }

    private Timestamp readTimestamp(int offset) {
        return new Timestamp(fields[offset + MICROS], fields[offset + ORIGIN], fields[offset + SEQUENCE]);
    }

    private boolean isEmpty(int offset) {
        return fields[offset + ORIGIN] == 0;
    }

    private int getSlotCount() {
        return fields.length / FIELD_COUNT;
    }

    private int getHomeOffset(long token) {
        return wrapOffset((int) HashCommon.mix(token) * FIELD_COUNT);
    }

    private int wrapOffset(int offset) {
        return offset & (fields.length - 1);
    }
}
