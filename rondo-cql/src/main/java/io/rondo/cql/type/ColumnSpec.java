package io.rondo.cql.type;

/** Describes a bind marker or a column of a result. */
public record ColumnSpec(String keyspace, String table, String name, DataType type) {}
