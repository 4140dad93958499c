package io.rondo.protocol.row;

import java.util.List;
import java.util.NavigableMap;

/** A blind change to rows. Applying any suffix of a sequence of writes a second time changes nothing. */
public sealed interface Write {
    /** The key, or the first key of the interval. */
    byte[] key();

    /** The length of the written value, or 0 for a deletion. */
    default int getValueBytes() {
        return this instanceof Put put ? put.value().length : 0;
    }

    /** The length of all keys and values. */
    static long countBytes(List<? extends Write> writes) {
        long byteCount = 0;
        for (int index = 0; index < writes.size(); index++) {
            byteCount += writes.get(index).key().length + writes.get(index).getValueBytes();
        }
        return byteCount;
    }

    /** Applies this write to {@code rows}, which are ordered by {@link Keys#ORDER}. */
    default void applyTo(NavigableMap<byte[], byte[]> rows) {
        switch (this) {
            case Put put -> rows.put(put.key(), put.value());
            case Delete delete -> rows.remove(delete.key());
            case DeleteInterval interval ->
                rows.subMap(interval.key(), interval.end()).clear();
        }
    }

    record Put(byte[] key, byte[] value) implements Write {}

    record Delete(byte[] key) implements Write {}

    /** Deletes from {@code key} inclusive to the higher {@code end} exclusive, within one range. */
    record DeleteInterval(byte[] key, byte[] end) implements Write {}
}
