package io.rondo.protocol.execution;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys for which an execution knows the row, or that there is none. */
final class LoadedKeys {
    /** The exclusive end of each interval by its start. No two intervals overlap or touch. */
    private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(Keys.ORDER);

    /** Adds the keys that a read of {@code span} has passed. {@code storedRows} contain its result. */
    void addRead(Span span, NavigableMap<byte[], byte[]> storedRows) {
        byte[] end = span.end();
        if (end == null) {
            addInterval(span.start(), Keys.getSuccessor(span.start()));
            return;
        }
        Page page = span.readFrom(storedRows);
        byte[] lastKey = page.isTruncated() ? page.rows().getLast().key() : null;
        addInterval(
                lastKey != null && span.isReversed() ? lastKey : span.start(),
                lastKey != null && !span.isReversed() ? Keys.getSuccessor(lastKey) : end);
    }

    void addInterval(byte[] start, byte[] end) {
        if (Keys.ORDER.compare(start, end) >= 0) {
            return;
        }
        byte[] mergedStart = extendDown(start);
        byte[] mergedEnd = extendUp(end);
        endsByStart.subMap(mergedStart, true, mergedEnd, true).clear();
        endsByStart.put(mergedStart, mergedEnd);
    }

    /** The part of {@code span} from its first key that is not loaded, or null if {@code page} ends before that key. */
    @Nullable
    Span findMissingPart(Span span, Page page) {
        byte[] end = span.end();
        if (end == null) {
            return Keys.ORDER.compare(extendUp(span.start()), span.start()) > 0 ? null : span;
        }
        byte[] missingStart = span.isReversed() ? span.start() : extendUp(span.start());
        byte[] missingEnd = span.isReversed() ? extendDown(end) : end;
        if (Keys.ORDER.compare(missingStart, missingEnd) >= 0) {
            return null;
        }
        byte[] lastKey = page.isTruncated() ? page.rows().getLast().key() : null;
        return lastKey != null
                        && (Keys.ORDER.compare(lastKey, missingStart) < 0
                                || Keys.ORDER.compare(lastKey, missingEnd) >= 0)
                ? null
                : new Span(missingStart, missingEnd, span.isReversed(), span.rowLimit(), span.byteLimit());
    }

    private byte[] extendUp(byte[] key) {
        Map.Entry<byte[], byte[]> interval = findTouchingInterval(key);
        return interval == null ? key : interval.getValue();
    }

    private byte[] extendDown(byte[] key) {
        Map.Entry<byte[], byte[]> interval = findTouchingInterval(key);
        return interval == null ? key : interval.getKey();
    }

    private Map.@Nullable Entry<byte[], byte[]> findTouchingInterval(byte[] key) {
        Map.Entry<byte[], byte[]> interval = endsByStart.floorEntry(key);
        return interval != null && Keys.ORDER.compare(key, interval.getValue()) <= 0 ? interval : null;
    }
}
