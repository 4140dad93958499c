package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write.DeleteInterval;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The progress of reading one span that the cache does not hold whole. The base rows come from the database, at different
 * times. Applying the write buffers to them gives the current rows, provided that the buffers retain every write that the
 * database lacked when the read began. Any other key has had one value since then.
 *
 * <p>A boundary separates the keys below it from the others. "From", "to" and "precedes" refer to the direction of the span.
 */
final class SpanRead {
    private static final int ROWS_PER_RUN = 256;

    /** The buffers can hide all rows of a request, so the limits of the span do not bound those. */
    static final int MAX_REQUEST_BYTES = 4 << 20;

    private final Span span;
    /** The base rows. The event loop need not visit those of a run that no buffer affects. */
    private final List<Page> baseRuns = new ArrayList<>(1);

    /** The boundaries between which {@link #baseRuns} include all the database's rows that no buffer affects. */
    private byte[] baseFrom;

    private byte[] baseTo;

    private int requestCount;

    /** The number of first {@link #baseRuns} that {@link #releaseUnneededRows} has examined. */
    private int examinedRunCount;

    /** Null unless the last {@link #findPage} has found too few rows. */
    private @Nullable Progress progress;

    /**
     * Lets a read of many requests merge the writes of each interval twice, instead of once for each request. Later writes can make
     * it inexact, so it decides only when to build the page.
     *
     * @param remainingSpan has the limits that remain after the rows up to {@code boundary}
     */
    private record Progress(byte[] boundary, Span remainingSpan) {}

    SpanRead(Span span) {
        this.span = span;
        baseFrom = getFirstBoundary(span);
        baseTo = baseFrom;
    }

    static byte[] getEnd(Span span) {
        byte[] end = span.end();
        return end == null ? Keys.getSuccessor(span.start()) : end;
    }

    static byte[] getFirstBoundary(Span span) {
        return span.isReversed() ? getEnd(span) : span.start();
    }

    private static byte[] getLastBoundary(Span span) {
        return span.isReversed() ? span.start() : getEnd(span);
    }

    /** The boundary up to which {@code page} lists the rows of {@code span}. */
    private static byte[] getLastBoundary(Span span, Page page) {
        if (!page.isTruncated()) {
            return getLastBoundary(span);
        }
        byte[] lastKey = page.rows().getLast().key();
        return span.isReversed() ? lastKey : Keys.getSuccessor(lastKey);
    }

    /** The part of {@code span} whose rows {@code page} lists. */
    static Span getCoveredSpan(Span span, Page page) {
        byte[] boundary = getLastBoundary(span, page);
        return span.isReversed() ? Span.ofInterval(boundary, getEnd(span)) : Span.ofInterval(span.start(), boundary);
    }

    Span getSpan() {
        return span;
    }

    /** Call after the read has finished: it stays reachable while an older one is pending. */
    void releaseRows() {
        baseRuns.clear();
    }

    /**
     * Drops the base rows that {@code buffers} hide, and those beyond {@code page}, the result of the last {@link #findPage}.
     * Returns the size of the others.
     */
    long releaseUnneededRows(List<WriteBuffer> buffers, @Nullable Page page) {
        if (span.end() != null && page != null && precedes(getLastBoundary(span, page), baseTo)) {
            baseTo = getLastBoundary(span, page);
            baseFrom = precedes(baseTo, baseFrom) ? baseTo : baseFrom;
            examinedRunCount = 0;
        }
        List<Page> runs = baseRuns.subList(examinedRunCount, baseRuns.size());
        runs.replaceAll(run -> selectNeededRows(run, buffers));
        runs.removeIf(run -> run.rows().isEmpty());
        examinedRunCount = baseRuns.size();
        return baseRuns.stream().mapToLong(Page::byteCount).sum();
    }

    private Page selectNeededRows(Page run, List<WriteBuffer> buffers) {
        byte[] firstKey = run.rows().getFirst().key();
        byte[] from = span.isReversed() ? Keys.getSuccessor(firstKey) : firstKey;
        if (isBefore(run.rows().getLast(), baseTo) && isUnchanged(run, from, getLastBoundary(span, run), buffers)) {
            return run;
        }
        return new Page(
                run.rows().stream()
                        .filter(row -> isBefore(row, baseTo)
                                && buffers.stream().noneMatch(buffer -> buffer.affectsKey(row.key())))
                        .toList(),
                true);
    }

    boolean hasReadDatabase() {
        return requestCount > 0;
    }

    /** The span to read from the database next. Its limits double each time, as the buffers may hide many rows. */
    Span createRequest() {
        int shift = Math.min(requestCount, Integer.SIZE);
        if (span.end() == null) {
            return span;
        }
        return new Span(
                span.isReversed() ? span.start() : baseTo,
                span.isReversed() ? baseTo : span.end(),
                span.isReversed(),
                scaleLimit(span.rowLimit(), shift),
                Math.min(scaleLimit(span.byteLimit(), shift), MAX_REQUEST_BYTES));
    }

    private static int scaleLimit(int limit, int shift) {
        return Math.clamp(Math.max(1L, limit) << shift, 1, Span.UNLIMITED);
    }

    /** Adds the result of the last request. */
    void addPage(Page page) {
        requestCount++;
        List<Row> rows = page.rows();
        for (int index = 0; index < rows.size(); index += ROWS_PER_RUN) {
            // A view would keep the rows of dropped runs reachable.
            baseRuns.add(new Page(List.copyOf(rows.subList(index, Math.min(rows.size(), index + ROWS_PER_RUN))), true));
        }
        baseTo = getLastBoundary(span, page);
    }

    /** The current page, or null if that needs another request. {@code buffers} are ordered from the oldest. */
    @Nullable
    Page findPage(RowCache cache, List<WriteBuffer> buffers) {
        if (span.end() == null) {
            return findKeyPage(cache, buffers);
        }
        if (progress != null && precedes(baseTo, getLastBoundary(span))) {
            PageBuilder nextRows = new PageBuilder(progress.remainingSpan());
            if (!tryCompletePage(progress.boundary(), buffers, nextRows)) {
                return null;
            }
        }
        progress = null;
        examinedRunCount = 0;
        // The cache's part comes first, so that no read passes the deleted keys at the head of a queue twice.
        PageBuilder page = new PageBuilder(span);
        byte[] cachedTo = cache.readInterval(span, page);
        if (cachedTo == null) {
            return page.build();
        }
        if (precedes(baseTo, cachedTo)) {
            restartAt(cachedTo);
        } else if (precedes(cachedTo, baseFrom)) {
            restartAt(getFirstBoundary(span));
        }
        return tryCompletePage(cachedTo, buffers, page) ? page.build() : null;
    }

    /** Adds the known rows from {@code boundary} to {@code page}, and returns whether it needs no more. */
    private boolean tryCompletePage(byte[] boundary, List<WriteBuffer> buffers, PageBuilder page) {
        buffers.forEach(buffer -> skipDeletedInterval(buffer.getDeletedIntervals()));
        if (precedes(boundary, baseTo)) {
            addCurrentRows(boundary, buffers, page);
        }
        boolean isComplete = page.isFull() || !precedes(baseTo, getLastBoundary(span));
        progress = isComplete || !hasReadDatabase() ? null : new Progress(baseTo, page.getRemainingSpan());
        return isComplete;
    }

    private @Nullable Page findKeyPage(RowCache cache, List<WriteBuffer> buffers) {
        Page page = readKey(span, buffers);
        if (page != null) {
            return page;
        }
        return hasReadDatabase()
                ? PageBuilder.createKeyPage(
                        span,
                        baseRuns.isEmpty()
                                ? null
                                : baseRuns.getFirst().rows().getFirst().value())
                : cache.readKey(span);
    }

    /** The page of a span that is a single key, or null if none of {@code buffers} affects it. */
    static @Nullable Page readKey(Span span, List<WriteBuffer> buffers) {
        Page page = null;
        for (int index = buffers.size() - 1; index >= 0 && page == null; index--) {
            page = buffers.get(index).readKey(span);
        }
        return page;
    }

    private void restartAt(byte[] boundary) {
        baseRuns.clear();
        baseFrom = boundary;
        baseTo = boundary;
    }

    private void skipDeletedInterval(DeletedIntervals intervals) {
        DeleteInterval interval = span.isReversed() ? intervals.findBelow(baseTo) : intervals.findContaining(baseTo);
        if (interval != null) {
            baseTo =
                    span.isReversed() ? Keys.max(interval.key(), span.start()) : Keys.min(interval.end(), getEnd(span));
        }
    }

    /** Adds the rows from {@code boundary} to {@link #baseTo} to {@code page}, until it is full. */
    private void addCurrentRows(byte[] boundary, List<WriteBuffer> buffers, PageBuilder page) {
        byte[] from = boundary;
        for (int index = 0; index < baseRuns.size() - 1 && !page.isFull(); index++) {
            Page run = baseRuns.get(index);
            byte[] to = getLastBoundary(span, run);
            if (precedes(from, to)) {
                if (!isUnchanged(run, from, to, buffers) || !page.tryAddAll(run)) {
                    mergeRows(run.rows(), from, to, buffers, page);
                }
                from = to;
            }
        }
        if (!page.isFull()) {
            mergeRows(baseRuns.isEmpty() ? List.of() : baseRuns.getLast().rows(), from, baseTo, buffers, page);
        }
    }

    /** Whether {@code run} is exactly the current rows between two boundaries. */
    private boolean isUnchanged(Page run, byte[] from, byte[] to, List<WriteBuffer> buffers) {
        return !isBefore(run.rows().getFirst(), from)
                && buffers.stream().noneMatch(buffer -> buffer.affectsInterval(Keys.min(from, to), Keys.max(from, to)));
    }

    private boolean isBefore(Row row, byte[] boundary) {
        return (Keys.ORDER.compare(row.key(), boundary) < 0) != span.isReversed();
    }

    private void mergeRows(List<Row> baseRows, byte[] from, byte[] to, List<WriteBuffer> buffers, PageBuilder page) {
        int firstIndex = 0;
        while (firstIndex < baseRows.size() && isBefore(baseRows.get(firstIndex), from)) {
            firstIndex++;
        }
        Iterator<Row> iterator = baseRows.listIterator(firstIndex);
        Supplier<@Nullable Row> rows = () -> iterator.hasNext() ? iterator.next() : null;
        for (WriteBuffer buffer : buffers) {
            rows = new MergedRows(rows, buffer, Keys.min(from, to), Keys.max(from, to), span.isReversed());
        }
        Row row;
        while (!page.isFull() && (row = rows.get()) != null) {
            page.add(row);
        }
    }

    private boolean precedes(byte[] boundary, byte[] otherBoundary) {
        int order = Keys.ORDER.compare(boundary, otherBoundary);
        return span.isReversed() ? order > 0 : order < 0;
    }
}
