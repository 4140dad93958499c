package io.rondo.protocol.api;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a transaction during execution. Reads are limited to {@link Command#getReads} and see earlier writes,
 * including those of earlier commands in the same batch.
 */
public interface Workspace {
    byte @Nullable [] get(byte[] key);

    /** Reads {@code span}, which is one of the command's declared reads. */
    Page scan(Span span);

    void write(Write write);

    /** The time before which writes to {@code token} may have been lost with a majority of its replicas, or 0. */
    default long getLossMicros(long token) {
        return 0;
    }
}
