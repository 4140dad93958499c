package io.rondo.archive.format;

import java.io.IOException;

/** An object that is missing, truncated or damaged. Unlike after an outage of the store, another attempt would fail too. */
public final class UnreadableObjectException extends IOException {
    private final String key;

    public UnreadableObjectException(String key, String message) {
        super(message);
        this.key = key;
    }

    public String getKey() {
        return key;
    }
}
