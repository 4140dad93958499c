package io.rondo.protocol.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A key or key interval to read. A read stops after {@code rowLimit} rows, or after the row with which keys and values
 * reach {@code byteLimit}.
 *
 * @param start the inclusive lower bound
 * @param end the exclusive upper bound, or null to read the key {@code start} alone
 * @param group a hint in a span of several tokens: unless it is {@link Keys#NO_GROUP}, rows of other groups may be omitted
 */
public record Span(byte[] start, byte @Nullable [] end, boolean isReversed, int rowLimit, int byteLimit, int group) {
    public static final int UNLIMITED = Integer.MAX_VALUE;

    /** Orders spans that have the same start. */
    public static final Comparator<Span> EXTENT_ORDER = Comparator.comparing(
                    Span::end, Comparator.nullsFirst(Keys.ORDER))
            .thenComparing(Span::isReversed)
            .thenComparingInt(Span::rowLimit)
            .thenComparingInt(Span::byteLimit);

    public Span(byte[] start, byte @Nullable [] end, boolean isReversed, int rowLimit, int byteLimit) {
        this(start, end, isReversed, rowLimit, byteLimit, Keys.NO_GROUP);
    }

    public static Span ofKey(byte[] key) {
        return new Span(key, null, false, UNLIMITED, UNLIMITED);
    }

    public static Span ofInterval(byte[] start, byte[] end) {
        return new Span(start, end, false, UNLIMITED, UNLIMITED);
    }

    public static void sortAndDeduplicate(List<Span> spans) {
        spans.sort(Span::compareSpans);
        int distinctCount = 0;
        for (int index = 0; index < spans.size(); index++) {
            if (distinctCount == 0 || compareSpans(spans.get(distinctCount - 1), spans.get(index)) != 0) {
                spans.set(distinctCount++, spans.get(index));
            }
        }
        spans.subList(distinctCount, spans.size()).clear();
    }

    public boolean isEquivalentTo(Span other) {
        return compareSpans(this, other) == 0;
    }

    private static int compareSpans(Span first, Span second) {
        int order = Arrays.compareUnsigned(first.start(), second.start());
        return order != 0 || (first.end() == null && second.end() == null)
                ? order
                : Span.EXTENT_ORDER.compare(first, second);
    }

    public long getFirstToken() {
        return Keys.getToken(start);
    }

    public long getLastToken() {
        return Keys.getToken(end == null ? start : end);
    }

    /** The part of this span that follows its {@code page}, with the same limits, or null if there is none. */
    public @Nullable Span findRemainder(Page page) {
        if (end == null || !page.isTruncated()) {
            return null;
        }
        byte[] lastKey = page.rows().getLast().key();
        byte[] nextStart = isReversed ? start : Keys.getSuccessor(lastKey);
        byte[] nextEnd = isReversed ? lastKey : end;
        return Keys.ORDER.compare(nextStart, nextEnd) < 0
                ? new Span(nextStart, nextEnd, isReversed, rowLimit, byteLimit, group)
                : null;
    }

    public boolean hasLimit() {
        return rowLimit != UNLIMITED || byteLimit != UNLIMITED;
    }

    /** A view of the entries of {@code map}, which is ordered by {@link Keys#ORDER}, between the bounds of this span. */
    public <T> NavigableMap<byte[], T> selectFrom(NavigableMap<byte[], T> map) {
        return map.subMap(start, true, end == null || Keys.ORDER.compare(start, end) > 0 ? start : end, end == null);
    }

    /** Reads this span from {@code rows}, which are ordered by {@link Keys#ORDER}. */
    public Page readFrom(NavigableMap<byte[], byte[]> rows) {
        NavigableMap<byte[], byte[]> interval = selectFrom(rows);
        List<Row> result = new ArrayList<>();
        long byteCount = 0;
        for (Map.Entry<byte[], byte[]> entry : (isReversed ? interval.descendingMap() : interval).entrySet()) {
            result.add(new Row(entry.getKey(), entry.getValue()));
            byteCount += entry.getKey().length + entry.getValue().length;
            if (result.size() >= rowLimit || byteCount >= byteLimit) {
                return new Page(result, true);
            }
        }
        return new Page(result, false);
    }
}
