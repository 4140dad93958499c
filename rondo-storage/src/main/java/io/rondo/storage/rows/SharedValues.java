package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Heap copies of the large {@linkplain Keys#DERIVED_KIND derived} rows of the busiest tokens, at most one for each. Every write of a token
 * reads such a row and few change it, so the reads share one array. It must see every change of the rows.
 */
final class SharedValues {
    private static final int MIN_VALUE_BYTES = 512;

    /** Each copy survives a collection, and so lengthens its pause. */
    private static final int SLOT_COUNT = 256;

    private static final int MAX_USE_COUNT = 8;

    private final long[] tokens = new long[SLOT_COUNT];
    private final @Nullable Row[] rows = new Row[SLOT_COUNT];

    /** A write drops the row if its key has this length. A comparison of the keys would miss the processor's cache. */
    private final int[] keyLengths = new int[SLOT_COUNT];

    /** A hit increments it and a miss decrements it. At 0, the next miss takes the slot. */
    private final byte[] useCounts = new byte[SLOT_COUNT];

    /** The value of {@code item} of {@code block}, whose key is {@code key}. The caller must not modify it. */
    byte[] getValue(byte[] key, CacheBlock block, int item) {
        if (!Keys.isDerived(key) || block.getValueLength(item) < MIN_VALUE_BYTES) {
            return block.getValue(item);
        }
        long token = Keys.getToken(key);
        int slot = getSlot(token);
        Row row = tokens[slot] == token ? rows[slot] : null;
        if (row != null && Keys.ORDER.compare(row.key(), key) == 0) {
            useCounts[slot] = (byte) Math.min(MAX_USE_COUNT, useCounts[slot] + 1);
            return row.value();
        }
        byte[] value = block.getValue(item);
        if (tokens[slot] == token || useCounts[slot] == 0) {
            tokens[slot] = token;
            keyLengths[slot] = key.length;
            rows[slot] = new Row(key, value);
        } else {
            useCounts[slot]--;
        }
        return value;
    }

    /** {@code write} must affect no other token than {@code token}. */
    void apply(long token, Write write) {
        int slot = getSlot(token);
        if (tokens[slot] == token
                && (write instanceof Write.DeleteInterval || write.key().length == keyLengths[slot])) {
            rows[slot] = null;
        }
    }

    void clear() {
        Arrays.fill(rows, null);
    }

    private static int getSlot(long token) {
        return (int) HashCommon.mix(token) & (SLOT_COUNT - 1);
    }
}
