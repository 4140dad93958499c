package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.SchemaStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code CREATE INDEX} that waits for the build of {@code index}. That may be the build of an earlier copy of the statement. */
record IndexCreation(Table table, Index index) {
    /** Null unless {@code statement}, which has led to {@code schema}, must wait for a build. */
    static @Nullable IndexCreation find(Schema schema, SchemaStatement statement, @Nullable String sessionKeyspace) {
        if (!(statement instanceof SchemaStatement.CreateIndex create)) {
            return null;
        }
        Table table = schema.findTable(
                new SchemaScope(schema, sessionKeyspace).getKeyspaceName(create.table()),
                create.table().name());
        Column column = table == null ? null : table.findColumn(create.column());
        Index index = table == null || column == null ? null : table.findIndex(column);
        return table != null && index != null && index.state() == Index.State.BUILDING
                ? new IndexCreation(table, index)
                : null;
    }

    CqlException createTimeoutError(String progress) {
        return CqlException.writeTimeout(
                "The build of index %s continues, and has done %s. Send the statement again to wait for its result."
                        .formatted(index.name(), progress));
    }

    /**
     * Throws unless {@code schema}, which follows the build, has the index. After a {@code TRUNCATE} that has another ID.
     *
     * @param duplicates those that this node has found
     * @param mayReadRows whether the error may show them
     */
    void checkResult(Schema schema, List<String> duplicates, boolean mayReadRows) {
        Table current = schema.findTable(table.keyspace(), table.name());
        if (current != null
                && current.indexes().stream()
                        .anyMatch(other -> other.isReady()
                                && other.columnId() == index.columnId()
                                && other.isUnique() == index.isUnique())) {
            return;
        }
        String reason;
        if (duplicates.isEmpty()) {
            reason = "another statement dropped it, or another node found duplicates, which its log names";
        } else if (mayReadRows) {
            reason = (duplicates.size() < IndexBuilder.MAX_DUPLICATE_COUNT
                            ? "of duplicates: "
                            : "of these and perhaps further duplicates: ")
                    + String.join("; ", duplicates);
        } else {
            reason = "of duplicates, whose values need SELECT permission";
        }
        throw CqlException.invalid(
                "The index %s was not added to table %s, because %s".formatted(index.name(), table, reason));
    }
}
