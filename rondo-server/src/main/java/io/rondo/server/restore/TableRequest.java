package io.rondo.server.restore;

import io.rondo.cql.schema.TableRestore;

/**
 * The body of {@code POST /admin/restore/create-table}.
 *
 * @param schema that of the archive at the point of {@code restore}
 */
public record TableRequest(
        byte[] schema, String keyspace, String table, String newKeyspace, String newTable, TableRestore restore) {}
