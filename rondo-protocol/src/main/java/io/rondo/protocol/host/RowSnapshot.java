package io.rondo.protocol.host;

import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of an interval at one instant, which later writes do not change. It holds disk space and memory until it is closed. */
public interface RowSnapshot {
    /**
     * Like {@link PageSource#readPage}, for a span in the interval. The callback runs later on the event loop, and gets null if the store
     * has lost the snapshot.
     */
    void readPage(Span span, int targetBytes, Consumer<@Nullable Page> callback);

    /** Reads that are in progress may then get null. */
    void close();
}
