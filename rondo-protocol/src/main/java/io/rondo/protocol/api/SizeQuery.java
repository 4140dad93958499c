package io.rondo.protocol.api;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link Database#read} of one token that asks only for the size of its rows. Its first span marks it: a key that no row has, with
 * limits, which no other read of a key has.
 */
public final class SizeQuery {
    private SizeQuery() {}

    /** The replica stops counting above {@code maxBytes}. */
    public static List<Span> createSpans(List<Span> measuredSpans, int maxBytes) {
        Span marker = new Span(Keys.getTokenStart(measuredSpans.getFirst().getFirstToken()), null, false, 1, maxBytes);
        return Stream.concat(Stream.of(marker), measuredSpans.stream()).toList();
    }

    public static boolean isSizeQuery(List<Span> spans) {
        Span first = spans.getFirst();
        return first.end() == null && first.hasLimit() && first.start().length == Keys.TOKEN_LENGTH;
    }

    public static List<Page> encodeSize(List<Span> spans, long byteCount) {
        Row row = new Row(
                spans.getFirst().start(),
                ByteBuffer.allocate(Long.BYTES).putLong(byteCount).array());
        return List.of(new Page(List.of(row), false));
    }

    public static long decodeSize(List<Page> pages) {
        List<Row> markerRows = pages.getFirst().rows();
        return markerRows.isEmpty()
                ? pages.stream().mapToLong(Page::byteCount).sum()
                : ByteBuffer.wrap(markerRows.getFirst().value()).getLong();
    }
}
