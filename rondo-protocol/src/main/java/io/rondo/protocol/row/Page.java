package io.rondo.protocol.row;

import java.util.List;

/**
 * The rows of a {@link Span}, in its direction.
 *
 * @param isTruncated whether a limit ended the read, so that more rows may follow the last one
 * @param byteCount {@link Row#countBytes} of {@code rows}, which takes a cache miss for each row of a large page
 */
public record Page(List<Row> rows, boolean isTruncated, long byteCount) {
    public static final Page EMPTY = new Page(List.of(), false);

    public Page(List<Row> rows, boolean isTruncated) {
        this(rows, isTruncated, Row.countBytes(rows));
    }

    /** The key below which this page has every row of an ascending span that ends at {@code spanEnd}. */
    public byte[] getEndKey(byte[] spanEnd) {
        return isTruncated ? Keys.getSuccessor(rows.getLast().key()) : spanEnd;
    }
}
