package io.rondo.storage.rows;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a span until they reach one of its limits. */
final class PageBuilder {
    private final Span span;
    private final List<Row> rows = new ArrayList<>();
    private long byteCount;
    private boolean isFull;

    PageBuilder(Span span) {
        this.span = span;
    }

    /** The page of a span that is a single key. */
    static Page createKeyPage(Span span, byte @Nullable [] value) {
        if (value == null) {
            return Page.EMPTY;
        }
        long byteCount = (long) span.start().length + value.length;
        return new Page(List.of(new Row(span.start(), value)), hasReachedLimit(span, 1, byteCount), byteCount);
    }

    private static boolean hasReachedLimit(Span span, int rowCount, long byteCount) {
        return rowCount >= span.rowLimit() || byteCount >= span.byteLimit();
    }

    void add(Row row) {
        rows.add(row);
        byteCount += row.key().length + row.value().length;
        isFull = hasReachedLimit(span, rows.size(), byteCount);
    }

    void addUntilFull(List<Row> nextRows) {
        for (int index = 0; index < nextRows.size() && !isFull; index++) {
            add(nextRows.get(index));
        }
    }

    /** Adds all rows of {@code run} without visiting them, unless they would fill the page. */
    boolean tryAddAll(Page run) {
        if (hasReachedLimit(span, rows.size() + run.rows().size(), byteCount + run.byteCount())) {
            return false;
        }
        rows.addAll(run.rows());
        byteCount += run.byteCount();
        return true;
    }

    /** The span with the limits that remain after the rows so far. */
    Span getRemainingSpan() {
        return new Span(span.start(), span.end(), span.isReversed(), span.rowLimit() - rows.size(), (int)
                (span.byteLimit() - byteCount));
    }

    int getRowCount() {
        return rows.size();
    }

    boolean isFull() {
        return isFull;
    }

    Page build() {
        return new Page(rows, isFull, byteCount);
    }
}
