package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of reading one span: base rows, which come from the cache and the database at different times, and the
 * interval that is still unread. Merging the base rows with the overlay gives the current rows, provided that the
 * overlay has retained every change that the database lacked when the read began. Any other key has had one value since
 * then.
 */
final class SpanRead {
    private final Span span;
    private final List<Row> baseRows = new ArrayList<>();
    private byte[] unreadStart;
    private byte[] unreadEnd;
    private int requestCount;

    SpanRead(Span span) {
        this.span = span;
        unreadStart = span.start();
        unreadEnd = getEnd(span);
    }

    static byte[] getEnd(Span span) {
        byte[] end = span.end();
        return end == null ? Keys.getSuccessor(span.start()) : end;
    }

    static boolean isEmpty(Span span) {
        return Keys.ORDER.compare(span.start(), getEnd(span)) >= 0;
    }

    /** The part of {@code span} whose rows {@code page} lists. */
    static Span getCoveredSpan(Span span, Page page) {
        if (!page.isTruncated()) {
            return span;
        }
        byte[] boundary = getBoundaryAfter(span, page.rows().getLast().key());
        return span.isReversed() ? Span.ofInterval(boundary, getEnd(span)) : Span.ofInterval(span.start(), boundary);
    }

    Span getSpan() {
        return span;
    }

    /** Call after the read has finished: it stays reachable while an older one is pending. */
    void releaseRows() {
        baseRows.clear();
    }

    boolean hasReadDatabase() {
        return requestCount > 0;
    }

    /** Adds the next rows. They are all the rows up to {@code boundary}, where the unread interval then begins. */
    void addRows(List<Row> rows, byte[] boundary) {
        baseRows.addAll(rows);
        advanceTo(boundary);
    }

    /** Adds a page that starts where the unread interval begins. */
    void addPage(Page page) {
        if (page.isTruncated()) {
            addRows(page.rows(), getBoundaryAfter(span, page.rows().getLast().key()));
        } else {
            addRows(page.rows(), span.isReversed() ? unreadStart : unreadEnd);
        }
    }

    /** The bound that separates {@code key} from the keys that follow it in the direction of {@code span}. */
    static byte[] getBoundaryAfter(Span span, byte[] key) {
        return span.isReversed() ? key : Keys.getSuccessor(key);
    }

    private void advanceTo(byte[] boundary) {
        if (span.isReversed()) {
            unreadEnd = boundary;
        } else {
            unreadStart = boundary;
        }
    }

    private boolean hasUnreadKeys() {
        return Keys.ORDER.compare(unreadStart, unreadEnd) < 0;
    }

    /** The span to read from the database next. Its limits double each time, as the overlay may hide many rows. */
    Span createRequest() {
        int shift = Math.min(requestCount++, Integer.SIZE);
        if (span.end() == null) {
            return span;
        }
        return new Span(
                unreadStart,
                unreadEnd,
                span.isReversed(),
                scaleLimit(span.rowLimit(), shift),
                scaleLimit(span.byteLimit(), shift));
    }

    private static int scaleLimit(int limit, int shift) {
        return Math.clamp(Math.max(1L, limit) << shift, 1, Span.UNLIMITED);
    }

    /**
     * The current page, or null if it depends on unread keys. {@code overlay} retains the changes above
     * {@code writtenSequence} until the read ends.
     */
    @Nullable
    Page merge(Overlay overlay, long writtenSequence) {
        if (span.end() == null) {
            return mergeKey(overlay);
        }
        if (isEmpty(span)) {
            return Page.EMPTY;
        }
        DeletedIntervals deletedIntervals = overlay.getDeletedIntervals();
        skipDeletedIntervals(deletedIntervals, writtenSequence);
        PageBuilder page = new PageBuilder(span);
        Iterator<Overlay.Entry> entries = overlay.iterateEntries(span, getEnd(span));
        Overlay.Entry entry = findNextEntry(entries);
        int rowIndex = 0;
        while (!page.isFull() && (entry != null || rowIndex < baseRows.size())) {
            int order = entry == null ? 1 : compareToBaseRow(entry.key(), rowIndex);
            if (entry == null || order > 0) {
                Row row = baseRows.get(rowIndex++);
                if (deletedIntervals.findContaining(row.key()) == null) {
                    page.add(row);
                }
            } else {
                if (entry.value() != null) {
                    page.add(new Row(entry.key(), entry.value()));
                }
                rowIndex += order == 0 ? 1 : 0;
                entry = findNextEntry(entries);
            }
        }
        return page.isFull() || !hasUnreadKeys() ? page.build() : null;
    }

    private @Nullable Page mergeKey(Overlay overlay) {
        Overlay.Entry entry = overlay.find(span.start());
        if (entry != null) {
            return PageBuilder.createKeyPage(span, entry.value());
        }
        if (hasUnreadKeys()) {
            return null;
        }
        return PageBuilder.createKeyPage(
                span, baseRows.isEmpty() ? null : baseRows.getFirst().value());
    }

    /** An older interval must be read: it may leave the overlay, together with later writes inside it. */
    private void skipDeletedIntervals(DeletedIntervals deletedIntervals, long writtenSequence) {
        while (hasUnreadKeys()) {
            DeletedIntervals.Interval interval = span.isReversed()
                    ? deletedIntervals.findBelow(unreadEnd)
                    : deletedIntervals.findContaining(unreadStart);
            if (interval == null || interval.sequence() <= writtenSequence) {
                return;
            }
            advanceTo(span.isReversed() ? interval.start() : interval.end());
        }
    }

    /** The next entry, unless it lies in the unread interval. */
    private Overlay.@Nullable Entry findNextEntry(Iterator<Overlay.Entry> entries) {
        if (!entries.hasNext()) {
            return null;
        }
        Overlay.Entry entry = entries.next();
        boolean isUnread = span.isReversed()
                ? Keys.ORDER.compare(entry.key(), unreadEnd) < 0
                : Keys.ORDER.compare(entry.key(), unreadStart) >= 0;
        return isUnread ? null : entry;
    }

    /** Compares in the direction of the span. Every key precedes the end of the base rows. */
    private int compareToBaseRow(byte[] key, int rowIndex) {
        if (rowIndex == baseRows.size()) {
            return -1;
        }
        int order = Keys.ORDER.compare(key, baseRows.get(rowIndex).key());
        return span.isReversed() ? -order : order;
    }
}
