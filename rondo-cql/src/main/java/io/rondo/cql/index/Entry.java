package io.rondo.cql.index;

import java.util.Arrays;

/** The stored row, with {@code key} and {@code value}, by which an index finds the table row at {@code rowKey}. */
public record Entry(byte[] key, byte[] value, byte[] rowKey) {
    public boolean hasKey(byte[] otherKey) {
        return Arrays.equals(key, otherKey);
    }

    public EntryReference toReference() {
        return new EntryReference(key, rowKey);
    }
}
