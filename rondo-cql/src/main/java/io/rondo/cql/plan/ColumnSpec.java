package io.rondo.cql.plan;

import io.rondo.cql.type.DataType;

/** Describes a bind marker or a column of a result. */
public record ColumnSpec(String keyspace, String table, String name, DataType type) {}
