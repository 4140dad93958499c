package io.rondo.cql.syntax;

import org.jspecify.annotations.Nullable;

/** A CQL statement. */
public sealed interface Statement
        permits DataStatement, SchemaStatement, RoleStatement, Statement.Use, Statement.Truncate, Statement.Describe {
    record Use(String keyspace) implements Statement {}

    record Truncate(QualifiedName table) implements Statement {}

    /** {@code name} is null for a list, and for the session's keyspace. */
    record Describe(Target target, @Nullable QualifiedName name) implements Statement {
        public enum Target {
            CLUSTER,
            SCHEMA,
            FULL_SCHEMA,
            KEYSPACES,
            TABLES,
            TYPES,
            FUNCTIONS,
            KEYSPACE,
            ONLY_KEYSPACE,
            TABLE,
            TYPE,
            INDEX,
            /** A keyspace, a table or an index, whichever has the name. */
            ANY
        }
    }
}
