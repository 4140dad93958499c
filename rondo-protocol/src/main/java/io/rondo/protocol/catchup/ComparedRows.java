package io.rondo.protocol.catchup;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a key interval for a comparison: all of them, or those of some tokens. */
final class ComparedRows {
    private ComparedRows() {}

    /** The spans share {@code byteLimit}. {@code tokens} is sorted, or null for all tokens. */
    static List<Span> createSpans(byte[] startKey, byte[] endKey, long @Nullable [] tokens, int byteLimit) {
        if (tokens == null) {
            return List.of(new Span(startKey, endKey, false, Span.UNLIMITED, byteLimit));
        }
        List<Span> spans = new ArrayList<>();
        for (long token : tokens) {
            byte[] start = Keys.max(startKey, Keys.getTokenStart(token));
            byte[] end = Keys.min(endKey, Keys.getTokenEnd(token));
            if (Keys.ORDER.compare(start, end) < 0) {
                spans.add(new Span(start, end, false, Span.UNLIMITED, Math.ceilDiv(byteLimit, tokens.length)));
            }
        }
        return spans;
    }

    /** Concatenates {@code pages} up to the first truncated one. */
    static Page joinPages(List<Page> pages) {
        List<Row> rows = new ArrayList<>();
        long byteCount = 0;
        for (Page page : pages) {
            rows.addAll(page.rows());
            byteCount += page.byteCount();
            if (page.isTruncated()) {
                return new Page(rows, true, byteCount);
            }
        }
        return new Page(rows, false, byteCount);
    }
}
