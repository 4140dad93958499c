package io.rondo.protocol.row;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An immutable set of keys. Every interval includes its start and excludes its end. No key lies between the end of a
 * token and the start of the next, so an interval within that gap counts as empty.
 */
public final class KeyIntervals {
    public static final KeyIntervals EMPTY = new KeyIntervals(new TreeMap<>(Keys.ORDER));

    /** Disjoint intervals, none adjacent to another. */
    private final NavigableMap<byte[], byte[]> endsByStart;

    private KeyIntervals(NavigableMap<byte[], byte[]> endsByStart) {
        this.endsByStart = endsByStart;
    }

    public boolean isEmpty() {
        return endsByStart.isEmpty();
    }

    public KeyIntervals union(byte[] start, byte[] end) {
        if (!hasKeys(start, end)) {
            return this;
        }
        Map.Entry<byte[], byte[]> first = endsByStart.floorEntry(start);
        Map.Entry<byte[], byte[]> last = endsByStart.floorEntry(end);
        byte[] mergedStart = first != null && Keys.ORDER.compare(first.getValue(), start) >= 0 ? first.getKey() : start;
        byte[] mergedEnd = last == null ? end : Keys.max(last.getValue(), end);
        NavigableMap<byte[], byte[]> result = new TreeMap<>(endsByStart);
        result.subMap(mergedStart, mergedEnd).clear();
        result.put(mergedStart, mergedEnd);
        return new KeyIntervals(result);
    }

    public KeyIntervals subtract(byte[] start, byte[] end) {
        if (!intersects(start, end)) {
            return this;
        }
        NavigableMap<byte[], byte[]> result = new TreeMap<>(Keys.ORDER);
        endsByStart.forEach((ownStart, ownEnd) -> {
            putUnlessEmpty(result, ownStart, Keys.min(ownEnd, start));
            putUnlessEmpty(result, Keys.max(ownStart, end), ownEnd);
        });
        return new KeyIntervals(result);
    }

    public KeyIntervals intersect(byte[] start, byte[] end) {
        if (!intersects(start, end)) {
            return EMPTY;
        }
        NavigableMap<byte[], byte[]> result = new TreeMap<>(Keys.ORDER);
        endsByStart.forEach(
                (ownStart, ownEnd) -> putUnlessEmpty(result, Keys.max(ownStart, start), Keys.min(ownEnd, end)));
        return new KeyIntervals(result);
    }

    public KeyIntervals intersect(KeyIntervals other) {
        NavigableMap<byte[], byte[]> result = new TreeMap<>(Keys.ORDER);
        other.endsByStart.forEach((start, end) -> result.putAll(intersect(start, end).endsByStart));
        return new KeyIntervals(result);
    }

    public boolean covers(byte[] start, byte[] end) {
        KeyIntervals missingKeys = EMPTY.union(start, end);
        for (Write.DeleteInterval interval : intersect(start, end).toDeletions()) {
            missingKeys = missingKeys.subtract(interval.key(), interval.end());
        }
        return missingKeys.isEmpty();
    }

    public boolean intersects(byte[] start, byte[] end) {
        Map.Entry<byte[], byte[]> last = endsByStart.lowerEntry(end);
        return last != null && Keys.ORDER.compare(Keys.min(last.getValue(), end), start) > 0;
    }

    /** Whether a key between the bounds of {@code span} is in this set, regardless of the span's limits. */
    public boolean intersects(Span span) {
        byte[] end = span.end();
        return !isEmpty() && intersects(span.start(), end == null ? Keys.getSuccessor(span.start()) : end);
    }

    public boolean intersectsToken(long token) {
        return !isEmpty() && intersects(Keys.getTokenStart(token), Keys.getTokenEnd(token));
    }

    /** The intervals in ascending order, as the writes that delete them. */
    public List<Write.DeleteInterval> toDeletions() {
        return endsByStart.entrySet().stream()
                .map(interval -> new Write.DeleteInterval(interval.getKey(), interval.getValue()))
                .toList();
    }

    private static void putUnlessEmpty(NavigableMap<byte[], byte[]> intervals, byte[] start, byte[] end) {
        if (hasKeys(start, end)) {
            intervals.put(start, end);
        }
    }

    private static boolean hasKeys(byte[] start, byte[] end) {
        long token = Keys.getToken(start);
        if (Keys.ORDER.compare(start, Keys.getTokenEnd(token)) < 0) {
            return Keys.ORDER.compare(start, end) < 0;
        }
        return token < Long.MAX_VALUE && Keys.ORDER.compare(Keys.getTokenStart(token + 1), end) < 0;
    }
}
