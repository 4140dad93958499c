package io.rondo.cql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a table, type or function, with the keyspace if the statement gives one. */
public record QualifiedName(@Nullable String keyspace, String name) {
    @Override
    public String toString() {
        return keyspace == null ? name : keyspace + "." + name;
    }
}
