package io.rondo.server.backup;

/** The body of {@code POST /admin/backup/bound}. */
public record BoundRequest(int range) {}
