package io.rondo.storage;

import java.io.IOException;

/** Data that was synced is damaged or missing. The node has lost promises and must not vote under its identity. */
public final class CorruptStorageException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptStorageException(String message) {
        super(message);
    }

    public CorruptStorageException(String message, Throwable cause) {
        super(message, cause);
    }
}
