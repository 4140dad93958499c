package io.rondo.storage.table;

import java.io.IOException;

/** A part of a table file is damaged, or uses a feature that only RocksDB itself can read. */
final class UnreadableTableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableTableException(String message) {
        super(message);
    }
}
