package io.rondo.server.restore;

/** The body of {@code POST /admin/restore/finish-table}. */
public record FinishTableRequest(int tableId) {}
