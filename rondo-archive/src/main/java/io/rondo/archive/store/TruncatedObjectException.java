package io.rondo.archive.store;

import java.io.IOException;

/** An object ends within or before the requested bytes. */
public final class TruncatedObjectException extends IOException {
    public TruncatedObjectException(String objectLocation, long endOffset) {
        super("%s is truncated: expected at least %d bytes".formatted(objectLocation, endOffset));
    }
}
