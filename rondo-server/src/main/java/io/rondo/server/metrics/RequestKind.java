package io.rondo.server.metrics;

/** Whether a request goes through consensus or is an unlogged read. */
public enum RequestKind {
    READ,
    WRITE
}
