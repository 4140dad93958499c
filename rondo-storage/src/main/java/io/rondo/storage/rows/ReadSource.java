package io.rondo.storage.rows;

/** Where a span was read. */
public enum ReadSource {
    ROW_CACHE,
    /** A write buffer or the Bloom filters, on the event loop. */
    MEMORY,
    /** The table files. */
    FILES
}
