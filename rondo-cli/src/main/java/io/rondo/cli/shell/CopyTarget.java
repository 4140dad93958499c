package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import io.rondo.cli.CommandException;
import io.rondo.cql.syntax.CopyStatement;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The table of a COPY.
 *
 * @param columns those that the statement names, or else all
 */
record CopyTarget(TableMetadata table, List<ColumnMetadata> columns) {
    static CopyTarget resolve(CqlSession session, CopyStatement statement) {
        QualifiedName name = statement.table();
        TableMetadata table = Optional.ofNullable(name.keyspace())
                .map(CqlIdentifier::fromInternal)
                .or(session::getKeyspace)
                .flatMap(session.refreshSchema()::getKeyspace)
                .flatMap(keyspace -> keyspace.getTable(CqlIdentifier.fromInternal(name.name())))
                .orElseThrow(() -> new CommandException("table " + name + " does not exist"
                        + (name.keyspace() == null ? " in the current keyspace" : "")));
        List<ColumnMetadata> named = statement.columns().stream()
                .map(column -> table.getColumn(CqlIdentifier.fromInternal(column))
                        .orElseThrow(() -> new CommandException("table " + name + " has no column " + column)))
                .toList();
        return new CopyTarget(
                table, named.isEmpty() ? List.copyOf(table.getColumns().values()) : named);
    }

    static String formatNames(List<ColumnMetadata> columns) {
        return columns.stream()
                .map(column -> Identifiers.quoteName(column.getName().asInternal()))
                .collect(Collectors.joining(", "));
    }

    String formatTableName() {
        return table.getKeyspace().asCql(false) + "." + table.getName().asCql(false);
    }
}
