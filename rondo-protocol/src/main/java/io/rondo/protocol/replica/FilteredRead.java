package io.rondo.protocol.replica;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads spans as if the store had no garbage: the limits of a span count only what a {@link RowFilter} keeps. A span that has lost
 * rows takes further reads, so the pages are of one instant only if nothing is applied to their token meanwhile.
 */
public final class FilteredRead {
    private static final int FIRST_CHUNK_BYTES = 4 << 10;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    /** Skipping fewer rows takes less time than a transaction. */
    private static final int MIN_LONG_RUN_ROWS = 2048;

    private final PageSource source;
    private final RowFilter filter;
    private final List<Span> spans;
    private final List<Page> storedPages;
    private final Consumer<Span> longRunListener;
    private final Consumer<@Nullable List<Page>> callback;
    private final List<Page> pages = new ArrayList<>();
    private final List<Row> pageRows = new ArrayList<>();
    private long pageBytes;
    private long remainingBytes;

    /** The number of rows in the last chunks that held only garbage, and the first of those chunks. */
    private int skippedRowCount;

    private @Nullable Span firstSkippedChunk;

    /**
     * @param source must not call back at once
     * @param storedPages the result of reading {@code spans}
     * @param longRunListener gets a span that starts with a long run of garbage, and is limited to one row
     * @param callback as that of {@link PageSource#read}
     */
    public FilteredRead(
            PageSource source,
            RowFilter filter,
            List<Span> spans,
            List<Page> storedPages,
            int maxBytes,
            Consumer<Span> longRunListener,
            Consumer<@Nullable List<Page>> callback) {
        this.source = source;
        this.filter = filter;
        this.spans = spans;
        this.storedPages = storedPages;
        this.remainingBytes = maxBytes;
        this.longRunListener = longRunListener;
        this.callback = callback;
    }

    public static boolean hasGarbage(RowFilter filter, List<Page> pages) {
        for (int index = 0; index < pages.size(); index++) {
            if (filter.tryFilterRows(pages.get(index).rows()) != null) {
                return true;
            }
        }
        return false;
    }

    public void completePages() {
        while (pages.size() < spans.size() && remainingBytes >= 0) {
            Span remainder = addStoredPage(spans.get(pages.size()), storedPages.get(pages.size()));
            if (remainder != null) {
                readChunk(remainder, FIRST_CHUNK_BYTES);
                return;
            }
        }
        callback.accept(remainingBytes < 0 ? List.of() : pages);
    }

    private void readChunk(Span remainder, int chunkBytes) {
        Span chunk = new Span(remainder.start(), remainder.end(), remainder.isReversed(), Span.UNLIMITED, chunkBytes);
        source.readPage(chunk, chunkBytes, chunkPage -> {
            if (chunkPage == null) {
                callback.accept(null);
                return;
            }
            Span nextRemainder = addStoredPage(chunk, chunkPage);
            if (nextRemainder == null) {
                completePages();
            } else {
                readChunk(nextRemainder, Math.min(MAX_CHUNK_BYTES, 4 * chunkBytes));
            }
        });
    }

    /** Adds the result of reading {@code readSpan} to the current page. Returns what to read next, or null if that page has ended. */
    private @Nullable Span addStoredPage(Span readSpan, Page storedPage) {
        Span span = spans.get(pages.size());
        List<Row> keptRows = filter.filterRows(storedPage.rows());
        if (keptRows.isEmpty()) {
            firstSkippedChunk = firstSkippedChunk == null ? readSpan : firstSkippedChunk;
            skippedRowCount += storedPage.rows().size();
        } else {
            endSkippedRun();
        }
        boolean isFull = false;
        for (Iterator<Row> rows = keptRows.iterator(); rows.hasNext() && !isFull; ) {
            Row row = rows.next();
            pageRows.add(row);
            pageBytes += row.key().length + row.value().length;
            isFull = pageRows.size() >= span.rowLimit() || pageBytes >= span.byteLimit();
        }
        Span remainder = isFull || pageBytes > remainingBytes ? null : readSpan.findRemainder(storedPage);
        if (remainder == null) {
            endSkippedRun();
            pages.add(new Page(List.copyOf(pageRows), isFull, pageBytes));
            remainingBytes -= pageBytes;
            pageRows.clear();
            pageBytes = 0;
        }
        return remainder;
    }

    private void endSkippedRun() {
        Span run = firstSkippedChunk;
        if (run != null && skippedRowCount >= MIN_LONG_RUN_ROWS) {
            longRunListener.accept(new Span(run.start(), run.end(), run.isReversed(), 1, Span.UNLIMITED));
        }
        firstSkippedChunk = null;
        skippedRowCount = 0;
    }
}
