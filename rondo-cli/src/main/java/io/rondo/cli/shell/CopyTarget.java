package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.internal.core.channel.DriverChannel;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import io.rondo.cli.CommandException;
import io.rondo.cql.syntax.CopyStatement;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.syntax.QualifiedName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The table of a COPY.
 *
 * @param columns those that the statement names, or else all in the order of {@code SELECT *}
 * @param isCurrent whether the node that described {@code table} had just fetched the schema
 */
record CopyTarget(TableMetadata table, List<ColumnMetadata> columns, boolean isCurrent) {
    static CopyTarget resolve(CqlSession session, CopyStatement statement) {
        boolean isCurrent = refreshControlNode(session);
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
        return new CopyTarget(table, named.isEmpty() ? sortColumns(table) : named, isCurrent);
    }

    /** The driver reads the schema from one node, which may lag. A node catches up before it reports an unknown name. */
    private static boolean refreshControlNode(CqlSession session) {
        DriverChannel channel = ((InternalDriverContext) session.getContext())
                .getControlConnection()
                .channel();
        Node node = session.getMetadata().findNode(channel.getEndPoint()).orElse(null);
        return session.executeAsync(SimpleStatement.newInstance("DESCRIBE KEYSPACE \"no such keyspace\"")
                        .setNode(node))
                .handle((_, error) -> error instanceof QueryValidationException)
                .toCompletableFuture()
                .join();
    }

    /** Refuses {@code variables} of other types than {@code expected}, by which values are encoded. The two can come from different nodes. */
    static void checkColumns(List<ColumnMetadata> expected, ColumnDefinitions variables) {
        for (int index = 0; index < expected.size(); index++) {
            if (!expected.get(index).getType().equals(variables.get(index).getType())) {
                throw new CommandException(
                        "the nodes disagree on the type of column %s; try again, or connect to another node"
                                .formatted(expected.get(index).getName()));
            }
        }
    }

    private static List<ColumnMetadata> sortColumns(TableMetadata table) {
        Stream<ColumnMetadata> staticFirst = table.getColumns().values().stream()
                .sorted(Comparator.comparing((ColumnMetadata column) -> !column.isStatic())
                        .thenComparing(column -> column.getName().asInternal()));
        return Stream.concat(table.getPrimaryKey().stream(), staticFirst)
                .distinct()
                .toList();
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
