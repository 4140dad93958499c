package io.rondo.cli.backup;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The net effect of a sequence of writes: the keys that it overwrites or deletes, and the rows that it leaves there. */
final class OutcomeOverlay {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    /** Disjoint intervals, from the inclusive start to the exclusive end. */
    private final NavigableMap<byte[], byte[]> deletedIntervals = new TreeMap<>(Keys.ORDER);

    void addWrite(Write write) {
        write.applyTo(rows);
        switch (write) {
            case Write.Put _ -> {}
            case Write.Delete delete -> addInterval(delete.key(), Keys.getSuccessor(delete.key()));
            case Write.DeleteInterval interval -> addInterval(interval.key(), interval.end());
        }
    }

    boolean supersedesKey(byte[] key) {
        return rows.containsKey(key) || findInterval(key) != null;
    }

    NavigableMap<byte[], byte[]> getRows() {
        return rows;
    }

    private void addInterval(byte[] start, byte[] end) {
        Map.Entry<byte[], byte[]> first = findInterval(start);
        Map.Entry<byte[], byte[]> last = findInterval(end);
        byte[] mergedStart = first == null ? start : first.getKey();
        byte[] mergedEnd = last == null ? end : last.getValue();
        deletedIntervals.subMap(mergedStart, mergedEnd).clear();
        deletedIntervals.put(mergedStart, mergedEnd);
    }

    private Map.@Nullable Entry<byte[], byte[]> findInterval(byte[] key) {
        Map.Entry<byte[], byte[]> interval = deletedIntervals.floorEntry(key);
        return interval != null && Keys.ORDER.compare(key, interval.getValue()) < 0 ? interval : null;
    }
}
