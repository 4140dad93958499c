package io.rondo.server.backup;

/** The body of {@code POST /admin/restore/drain}. {@code range} is a data range of the restored cluster. */
public record DrainRequest(int range) {}
