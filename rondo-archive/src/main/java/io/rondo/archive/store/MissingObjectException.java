package io.rondo.archive.store;

import java.io.IOException;

/** The store is reachable, and has no such object. */
public final class MissingObjectException extends IOException {
    public MissingObjectException(String objectLocation) {
        super(objectLocation + " is missing");
    }
}
