package io.rondo.protocol.row;

import java.util.List;

/**
 * The rows of a {@link Span}, in its direction.
 *
 * @param isTruncated whether a limit ended the read, so that more rows may follow the last one
 */
public record Page(List<Row> rows, boolean isTruncated) {
    public static final Page EMPTY = new Page(List.of(), false);

    /** The key below which this page has every row of an ascending span that ends at {@code spanEnd}. */
    public byte[] getEndKey(byte[] spanEnd) {
        return isTruncated ? Keys.getSuccessor(rows.getLast().key()) : spanEnd;
    }
}
