package io.rondo.cql.command;

import io.rondo.protocol.row.Keys;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A growing union of key intervals. */
public final class IntervalUnion {
    /** The exclusive end of each disjoint interval by its start. */
    private final NavigableMap<byte[], byte[]> ends = new TreeMap<>(Keys.ORDER);

    public void add(byte[] start, byte[] end) {
        Map.Entry<byte[], byte[]> first = findInterval(start);
        Map.Entry<byte[], byte[]> last = findInterval(end);
        ends.subMap(start, true, end, true).clear();
        ends.put(first == null ? start : first.getKey(), last == null ? end : last.getValue());
    }

    public boolean contains(byte[] key) {
        return findInterval(key) != null;
    }

    void clear() {
        ends.clear();
    }

    private Map.@Nullable Entry<byte[], byte[]> findInterval(byte[] key) {
        Map.Entry<byte[], byte[]> interval = ends.floorEntry(key);
        return interval != null && Keys.ORDER.compare(key, interval.getValue()) < 0 ? interval : null;
    }
}
