package io.rondo.server.backup;

/** The body of {@code POST /admin/backup/hold}. */
public record HoldRequest(long holdId) {}
