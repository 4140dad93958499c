package io.rondo.server.backup;

/** The body of {@code POST /admin/restore/write}: rows, as one encoded block of puts. */
public record RestoreRequest(byte[] rows) {}
