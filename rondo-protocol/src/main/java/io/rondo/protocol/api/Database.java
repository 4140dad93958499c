package io.rondo.protocol.api;

import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * Linearizable access to the rows of the whole cluster. Each callback runs exactly once, possibly before the call
 * returns.
 */
public interface Database {
    /** Commits {@code command}, and passes on the result of its execution. */
    void submit(Command command, Callback<byte[]> callback);

    /**
     * Reads {@code spans} atomically. They lie in one token, or there is a single span, which lies in one range. The read fails if it exceeds
     * {@link io.rondo.protocol.host.PageSource#MAX_READ_BYTES}. A {@link BoundedQuery} names a lower budget.
     */
    void read(List<Span> spans, Callback<ReadResult> callback);

    /** A hint, which is false if this node has seen no row or input of megabytes on any of {@code tokens}. */
    default boolean hasSeenLargeRows(long[] tokens) {
        return false;
    }

    /** Whether {@link #read} takes a {@link SnapshotQuery}. */
    default boolean supportsSnapshots() {
        return true;
    }
}
