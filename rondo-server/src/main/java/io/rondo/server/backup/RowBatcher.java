package io.rondo.server.backup;

import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Groups restored rows into batches of bounded size. */
public final class RowBatcher implements RowSink {
    private static final int MAX_ROWS = 1024;
    private static final int MAX_BYTES = 512 << 10;

    /** Returns once {@code rows} are committed. */
    @FunctionalInterface
    public interface BatchWriter {
        void writeBatch(List<Write> rows) throws IOException, InterruptedException;
    }

    private final BatchWriter writer;
    private final List<Write> rows = new ArrayList<>();
    private long byteCount;

    public RowBatcher(BatchWriter writer) {
        this.writer = writer;
    }

    @Override
    public void addRow(Write.Put row) throws IOException, InterruptedException {
        int rowBytes = row.key().length + row.value().length;
        // The largest row fills a request by itself.
        if (rowBytes >= MAX_BYTES) {
            flushRows();
        }
        rows.add(row);
        byteCount += rowBytes;
        if (rows.size() >= MAX_ROWS || byteCount >= MAX_BYTES) {
            flushRows();
        }
    }

    @Override
    public void flushRows() throws IOException, InterruptedException {
        if (!rows.isEmpty()) {
            writer.writeBatch(List.copyOf(rows));
            rows.clear();
            byteCount = 0;
        }
    }
}
