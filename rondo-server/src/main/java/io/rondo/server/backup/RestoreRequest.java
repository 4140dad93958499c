package io.rondo.server.backup;

/** The body of {@code POST /admin/restore/rows}: rows, as one encoded block of puts. */
public record RestoreRequest(byte[] rows) {}
