package io.rondo.server.backup;

import io.rondo.protocol.row.Write;
import java.io.IOException;

/** Stores restored rows, which arrive in key order. */
public interface RowSink {
    void addRow(Write.Put row) throws IOException, InterruptedException;

    /** Call after the last row. Returns once all rows are durable. */
    void flushRows() throws IOException, InterruptedException;
}
