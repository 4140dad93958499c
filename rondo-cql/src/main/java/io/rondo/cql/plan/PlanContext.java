package io.rondo.cql.plan;

import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.TypeName;
import io.rondo.cql.type.DataType;

/** The schema and the session's keyspace, as planning sees them. Each method throws {@link CqlException} for an unknown name. */
public interface PlanContext {
    Table getTable(QualifiedName name);

    /** Resolves {@code type}, looking for user-defined types in {@code keyspace}. */
    DataType resolveType(TypeName type, String keyspace);
}
