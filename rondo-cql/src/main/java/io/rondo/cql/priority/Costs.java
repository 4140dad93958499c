package io.rondo.cql.priority;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import java.util.List;

/** Estimates, in nanoseconds, the CPU time that a request takes in the engines and the row store, where it cannot be measured. */
public final class Costs {
    /** A request with at least this cost is expensive. */
    public static final long MIN_EXPENSIVE_NANOS = 250_000;

    private static final long READ_SPAN_NANOS = 10_000;
    private static final long READ_ROW_NANOS = 500;
    private static final long READ_BYTE_NANOS = 2;
    private static final long WRITE_TOKEN_NANOS = 15_000;
    private static final long WRITE_ROW_NANOS = 4_000;
    private static final long WRITE_CELL_NANOS = 100;
    private static final long WRITE_BYTE_NANOS = 8;

    private static final long SCHEMA_BYTE_NANOS = 500;

    private static final long TERM_NANOS = 30;
    private static final long TERM_BYTE_NANOS = 4;

    private Costs() {}

    /** The cost of computing or testing a value of {@code byteCount} bytes. */
    public static long estimateTerm(long byteCount) {
        return TERM_NANOS + byteCount * TERM_BYTE_NANOS;
    }

    /** The cost of storing, spreading and comparing a schema whose encoding has {@code byteCount} bytes. */
    public static long estimateSchemaChange(int byteCount) {
        return byteCount * SCHEMA_BYTE_NANOS;
    }

    /** The cost of finding {@code spanCount} rows or slices. */
    public static long estimateLookups(int spanCount) {
        return spanCount * READ_SPAN_NANOS;
    }

    /** The cost of reading the rows of {@code pages}, and of sending them to the client. */
    public static long estimateFetch(List<Page> pages) {
        long nanos = 0;
        for (int index = 0; index < pages.size(); index++) {
            nanos += pages.get(index).rows().size() * READ_ROW_NANOS
                    + pages.get(index).byteCount() * READ_BYTE_NANOS;
        }
        return nanos;
    }

    /** As {@link #estimateFetch}, for a page of a scan, which looks up each token. */
    public static long estimateScan(Page page) {
        List<Row> rows = page.rows();
        int tokenCount = 0;
        for (int index = 1; index < rows.size(); index++) {
            tokenCount += Keys.getToken(rows.get(index).key())
                            == Keys.getToken(rows.get(index - 1).key())
                    ? 0
                    : 1;
        }
        return estimateLookups(tokenCount) + estimateFetch(List.of(page));
    }

    /** The cost of a command of {@code byteCount} bytes on all its replicas. */
    public static long estimateWrite(int tokenCount, int rowCount, long byteCount) {
        return tokenCount * WRITE_TOKEN_NANOS + rowCount * WRITE_ROW_NANOS + byteCount * WRITE_BYTE_NANOS;
    }

    /** The cost of decoding a stored row, and of writing it again. */
    public static long estimateRewrite(int cellCount, long byteCount) {
        return cellCount * WRITE_CELL_NANOS + byteCount * WRITE_BYTE_NANOS;
    }
}
