package io.rondo.protocol.catchup;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the first rows of a key interval for a comparison: of all tokens, or of some. They need not be of one instant. */
final class ComparedRows {
    private final PageSource source;
    private final List<Span> spans;
    private final int targetBytes;
    private final Consumer<@Nullable Page> callback;
    private final List<Row> rows = new ArrayList<>();
    private long byteCount;

    private ComparedRows(PageSource source, List<Span> spans, int targetBytes, Consumer<@Nullable Page> callback) {
        this.source = source;
        this.spans = spans;
        this.targetBytes = targetBytes;
        this.callback = callback;
    }

    /** Passes at most twice {@code targetBytes}, or that target and one row. {@code tokens} is sorted, or null for all tokens. */
    static void readPage(
            PageSource source,
            byte[] startKey,
            byte[] endKey,
            long @Nullable [] tokens,
            int targetBytes,
            Consumer<@Nullable Page> callback) {
        if (tokens == null) {
            source.readPage(Span.ofInterval(startKey, endKey), targetBytes, callback);
            return;
        }
        List<Span> spans = new ArrayList<>();
        for (long token : tokens) {
            byte[] start = Keys.max(startKey, Keys.getTokenStart(token));
            byte[] end = Keys.min(endKey, Keys.getTokenEnd(token));
            if (Keys.ORDER.compare(start, end) < 0) {
                spans.add(Span.ofInterval(start, end));
            }
        }
        ComparedRows read = new ComparedRows(source, spans, targetBytes, callback);
        if (spans.size() > 1) {
            read.readTogether();
        } else {
            read.readInTurn(0);
        }
    }

    private void readTogether() {
        int spanBytes = Math.ceilDiv(targetBytes, spans.size());
        List<Span> limitedSpans = spans.stream()
                .map(span -> PageSource.limitSpan(span, spanBytes))
                .toList();
        source.read(limitedSpans, 2 * targetBytes, pages -> {
            if (pages == null) {
                callback.accept(null);
            } else if (pages.isEmpty()) {
                readInTurn(0);
            } else if (pages.stream().allMatch(this::addPage)) {
                readInTurn(spans.size());
            }
        });
    }

    private void readInTurn(int spanIndex) {
        if (spanIndex == spans.size()) {
            callback.accept(new Page(rows, false, byteCount));
            return;
        }
        source.readPage(spans.get(spanIndex), (int) (targetBytes - byteCount), page -> {
            if (page == null) {
                callback.accept(null);
            } else if (addPage(page)) {
                readInTurn(spanIndex + 1);
            }
        });
    }

    /** Returns whether the next span may follow. Otherwise it passes on the result. */
    private boolean addPage(Page page) {
        rows.addAll(page.rows());
        byteCount += page.byteCount();
        if (page.isTruncated()) {
            callback.accept(new Page(rows, true, byteCount));
        }
        return !page.isTruncated();
    }
}
