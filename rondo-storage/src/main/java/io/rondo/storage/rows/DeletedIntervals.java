package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Disjoint key intervals, each with the sequence of the last change that deleted it. */
final class DeletedIntervals {
    record Interval(byte[] start, byte[] end, long sequence) {}

    private final TreeMap<byte[], Interval> intervalsByStart = new TreeMap<>(Keys.ORDER);

    void add(byte[] start, byte[] end, long sequence) {
        splitAt(start);
        splitAt(end);
        intervalsByStart.subMap(start, end).clear();
        intervalsByStart.put(start, new Interval(start, end, sequence));
    }

    private void splitAt(byte[] key) {
        Interval interval = findBelow(key);
        if (interval != null && Keys.ORDER.compare(interval.end(), key) > 0) {
            intervalsByStart.put(interval.start(), new Interval(interval.start(), key, interval.sequence()));
            intervalsByStart.put(key, new Interval(key, interval.end(), interval.sequence()));
        }
    }

    /** Removes the intervals that no change after {@code sequence} has deleted again. */
    void removeThrough(long sequence) {
        intervalsByStart.values().removeIf(interval -> interval.sequence() <= sequence);
    }

    @Nullable
    Interval findContaining(byte[] key) {
        Map.Entry<byte[], Interval> entry = intervalsByStart.floorEntry(key);
        return entry != null && Keys.ORDER.compare(key, entry.getValue().end()) < 0 ? entry.getValue() : null;
    }

    /** The interval that contains the keys immediately below {@code key}. */
    @Nullable
    Interval findBelow(byte[] key) {
        Map.Entry<byte[], Interval> entry = intervalsByStart.lowerEntry(key);
        return entry != null && Keys.ORDER.compare(key, entry.getValue().end()) <= 0 ? entry.getValue() : null;
    }

    Collection<Interval> getAll() {
        return intervalsByStart.values();
    }
}
