package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows that the {@link RowLocator}s of one program select. */
final class RowFinder {
    private static final int MAX_PAGE_ROWS = 4096;
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final int STEPS_PER_ROW = 16;

    /** A partition that only UPDATE writes has no marker, and each failed condition would read all of it. */
    private static final int MAX_MARKER_SEARCH_BYTES = 16 << 10;

    private final InitialRows rows;
    private final Workspace workspace;
    private final int maxReadBytes;
    private long readBytes;
    private int deletedSpanCount;
    private long deletedBytes;

    RowFinder(InitialRows rows, Workspace workspace, int maxReadBytes) {
        this.maxReadBytes = maxReadBytes;
        this.rows = rows;
        this.workspace = workspace;
    }

    /** Loads the row at {@code rowIndex}, whose {@code locator} has {@code values}. Without values, the row is absent. */
    void loadRow(int rowIndex, RowLocator locator, @Nullable List<byte[]> values) {
        RowTarget target = rows.getTarget(rowIndex);
        Span span = values == null ? null : locator.findSpan(target.key(), values);
        Row row = null;
        if (span != null && locator.isSlice()) {
            row = findFirstLiveRow(span, locator.kind() == RowLocator.Kind.REVERSED_SLICE, target, false);
        } else if (span != null) {
            List<Row> found = readPage(span).rows();
            row = found.isEmpty() ? null : found.getFirst();
        }
        if (row == null) {
            rows.setLocatedRow(rowIndex, span == null || locator.isSlice() ? target.key() : span.start(), null);
        } else {
            rows.setLocatedRow(rowIndex, row.key(), row.value());
        }
    }

    /** Shows the workspace the rows of {@code span}, until the request has reached a limit. The deletion does not depend on them. */
    void readDeletedRows(Span span) {
        if (++deletedSpanCount <= Limits.MAX_LOCATED_ROWS && deletedBytes < Limits.MAX_DELETED_READ_BYTES) {
            int byteLimit = (int) (Limits.MAX_DELETED_READ_BYTES - deletedBytes);
            Page page = workspace.scanOnDemand(
                    span.end() == null ? span : new Span(span.start(), span.end(), false, Span.UNLIMITED, byteLimit));
            deletedBytes += page.byteCount();
        }
    }

    /** Null if there is none within the limit on reads, because the row only describes a failure. */
    @Nullable
    Row findFirstRow(ProgramEpilogue.FirstRow first) {
        try {
            return findFirstLiveRow(
                    first.getSpan(rows.getTargets()),
                    false,
                    rows.getTarget(first.staticRowIndex()),
                    first.needsMarker());
        } catch (CqlException e) {
            if (!Limits.isLimitError(e)) {
                throw e;
            }
            return null;
        }
    }

    /** The input can hold rows that have just expired or have only dropped cells, so pages grow while they hold nothing else. */
    private @Nullable Row findFirstLiveRow(Span slice, boolean isReversed, RowTarget target, boolean needsMarker) {
        byte[] start = slice.start();
        byte[] end = slice.end();
        StoredRow cells = new StoredRow(0);
        for (int rowLimit = 1; ; rowLimit = Math.min(4 * rowLimit, MAX_PAGE_ROWS)) {
            Page page = readPage(new Span(start, end, isReversed, rowLimit, MAX_PAGE_BYTES));
            for (Row row : page.rows()) {
                cells.load(row.value(), rows.getTimestampMicros(), rows.getClockGaps(), target.droppedColumnIds());
                rows.getSteps().addSteps((long) STEPS_PER_ROW + cells.getStoredCellCount());
                if (needsMarker ? cells.findCell(Cell.ROW_MARKER) != null : cells.isLive()) {
                    return row;
                }
            }
            if (!page.isTruncated() || (needsMarker && readBytes > MAX_MARKER_SEARCH_BYTES)) {
                return null;
            } else if (isReversed) {
                end = page.rows().getLast().key();
            } else {
                start = Keys.getSuccessor(page.rows().getLast().key());
            }
        }
    }

    private Page readPage(Span span) {
        Page page = workspace.scanOnDemand(span);
        readBytes += page.byteCount();
        rows.getSteps().addCopy(page.byteCount());
        Limits.check("size in bytes of the rows that computed keys and LIMIT 1 read", readBytes, maxReadBytes);
        return page;
    }
}
