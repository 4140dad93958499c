package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write.DeleteInterval;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A growing set of keys, as disjoint intervals of which none is adjacent to another. */
final class DeletedIntervals {
    private final TreeMap<byte[], DeleteInterval> intervalsByStart = new TreeMap<>(Keys.ORDER);

    void add(byte[] start, byte[] end) {
        DeleteInterval first = findBelow(start);
        DeleteInterval last = findContaining(end);
        DeleteInterval merged =
                new DeleteInterval(first == null ? start : first.key(), last == null ? end : last.end());
        intervalsByStart.subMap(merged.key(), merged.end()).clear();
        intervalsByStart.put(merged.key(), merged);
    }

    @Nullable
    DeleteInterval findContaining(byte[] key) {
        Map.Entry<byte[], DeleteInterval> entry = intervalsByStart.floorEntry(key);
        return entry != null && Keys.ORDER.compare(key, entry.getValue().end()) < 0 ? entry.getValue() : null;
    }

    /** The interval that contains the keys immediately below {@code key}. */
    @Nullable
    DeleteInterval findBelow(byte[] key) {
        Map.Entry<byte[], DeleteInterval> entry = intervalsByStart.lowerEntry(key);
        return entry != null && Keys.ORDER.compare(key, entry.getValue().end()) <= 0 ? entry.getValue() : null;
    }

    boolean intersects(byte[] start, byte[] end) {
        Map.Entry<byte[], DeleteInterval> entry = intervalsByStart.lowerEntry(end);
        return entry != null && Keys.ORDER.compare(start, entry.getValue().end()) < 0;
    }

    /** In ascending order. */
    Collection<DeleteInterval> getAll() {
        return intervalsByStart.values();
    }
}
