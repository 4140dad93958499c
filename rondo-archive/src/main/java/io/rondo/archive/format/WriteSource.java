package io.rondo.archive.format;

import io.rondo.protocol.row.Write;
import java.io.IOException;

/** A sequence of writes that can be read more than once. */
@FunctionalInterface
public interface WriteSource {
    /** Receives writes in order. */
    @FunctionalInterface
    interface Visitor {
        void visitWrite(Write write) throws IOException, InterruptedException;
    }

    void readWrites(Visitor visitor) throws IOException, InterruptedException;
}
