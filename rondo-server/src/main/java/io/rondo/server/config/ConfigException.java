package io.rondo.server.config;

/** An invalid configuration. The message names the key and where it was set. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigException(String message) {
        super(message);
    }
}
