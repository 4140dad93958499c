package io.rondo.archive.restore;

import io.rondo.protocol.row.Write;
import java.io.IOException;

/** Receives restored rows. */
@FunctionalInterface
public interface RowVisitor {
    void visitRow(Write.Put row) throws IOException, InterruptedException;
}
