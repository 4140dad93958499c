package io.rondo.server.disk;

import java.io.IOException;

/** The data directory lacks something that the node has promised, so the node must not vote under its identity. */
public final class InvalidDiskException extends IOException {
    private static final long serialVersionUID = 1;

    public InvalidDiskException(String message) {
        super(message);
    }
}
