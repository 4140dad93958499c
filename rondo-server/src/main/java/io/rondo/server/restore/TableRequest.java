package io.rondo.server.restore;

/**
 * The body of {@code POST /admin/restore/create-table}.
 *
 * @param schema that of the archive at {@code time}
 */
public record TableRequest(
        byte[] schema, String keyspace, String table, String newKeyspace, String newTable, String time) {}
