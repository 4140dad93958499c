package io.rondo.archive.restore;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a sequence of writes on an interval of keys: the keys that it overwrites or deletes, and the rows that it
 * leaves there. The end of the interval falls as far as the memory limit requires.
 */
final class OutcomeOverlay {
    /** A tree node and the headers of two arrays. */
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    /** Disjoint intervals, from the inclusive start to the exclusive end. */
    private final NavigableMap<byte[], byte[]> deletedIntervals = new TreeMap<>(Keys.ORDER);

    private final byte[] startKey;
    private final long maxBytes;
    private byte @Nullable [] endKey;
    private long byteCount;

    /** Only the entries of {@code startKey} itself may exceed {@code maxBytes}. */
    OutcomeOverlay(byte[] startKey, long maxBytes) {
        this.startKey = startKey;
        this.maxBytes = maxBytes;
    }

    void addWrite(Write write) {
        switch (write) {
            case Write.Put put -> {
                if (coversKey(put.key())) {
                    putEntry(rows, put.key(), put.value());
                }
            }
            case Write.Delete delete -> deleteKeys(delete.key(), Keys.getSuccessor(delete.key()));
            case Write.DeleteInterval interval -> deleteKeys(interval.key(), interval.end());
        }
        lowerEndKey();
    }

    /** The exclusive end of the interval, which is above its start, or null if it has none. */
    byte @Nullable [] getEndKey() {
        return endKey;
    }

    boolean coversKey(byte[] key) {
        return Keys.ORDER.compare(key, startKey) >= 0 && (endKey == null || Keys.ORDER.compare(key, endKey) < 0);
    }

    boolean supersedesKey(byte[] key) {
        return rows.containsKey(key) || findInterval(key) != null;
    }

    NavigableMap<byte[], byte[]> getRows() {
        return rows;
    }

    private void deleteKeys(byte[] start, byte[] end) {
        byte[] clippedStart = Keys.ORDER.compare(start, startKey) < 0 ? startKey : start;
        if (coversKey(clippedStart) && Keys.ORDER.compare(clippedStart, end) < 0) {
            removeEntries(rows.subMap(clippedStart, end));
            addInterval(clippedStart, end);
        }
    }

    private void lowerEndKey() {
        while (byteCount > maxBytes) {
            byte[] lastKey = Stream.of(rows, deletedIntervals)
                    .filter(entries -> !entries.isEmpty())
                    .map(NavigableMap::lastKey)
                    .max(Keys.ORDER)
                    .orElseThrow();
            if (Arrays.equals(lastKey, startKey)) {
                return;
            }
            endKey = lastKey;
            removeEntries(rows.tailMap(lastKey));
            removeEntries(deletedIntervals.tailMap(lastKey));
        }
    }

    private void putEntry(Map<byte[], byte[]> entries, byte[] key, byte[] value) {
        byte[] previous = entries.put(key, value);
        byteCount += countBytes(key, value) - (previous == null ? 0 : countBytes(key, previous));
    }

    private void removeEntries(Map<byte[], byte[]> entries) {
        entries.forEach((key, value) -> byteCount -= countBytes(key, value));
        entries.clear();
    }

    private static long countBytes(byte[] key, byte[] value) {
        return (long) ENTRY_OVERHEAD_BYTES + key.length + value.length;
    }

    private void addInterval(byte[] start, byte[] end) {
        Map.Entry<byte[], byte[]> first = findInterval(start);
        Map.Entry<byte[], byte[]> last = findInterval(end);
        byte[] mergedStart = first == null ? start : first.getKey();
        byte[] mergedEnd = last == null ? end : last.getValue();
        removeEntries(deletedIntervals.subMap(mergedStart, mergedEnd));
        putEntry(deletedIntervals, mergedStart, mergedEnd);
    }

    private Map.@Nullable Entry<byte[], byte[]> findInterval(byte[] key) {
        Map.Entry<byte[], byte[]> interval = deletedIntervals.floorEntry(key);
        return interval != null && Keys.ORDER.compare(key, interval.getValue()) < 0 ? interval : null;
    }
}
