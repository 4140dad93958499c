package io.rondo.server.restore;

/** The body of {@code POST /admin/restore/fence-table} and {@code finish-table}. */
public record FinishTableRequest(int tableId) {}
