package io.rondo.cql.schema;

import io.rondo.cql.CqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table.
 *
 * @param id unique in the cluster and never reused, so that a table that is dropped and created again starts empty.
 *     Positive; 0 is free for rows that belong to no table.
 * @param columns in the order of {@code SELECT *}: partition key, clustering key, then static and regular columns by name
 * @param nextColumnId above the ID of every column that the table has ever had
 * @param constraints by column ID, and for one column the validated one first
 * @param indexes by column ID, and at most one for each column
 * @param hasChangeFeed the option {@code cdc}
 * @param migration null unless the first rows of the table come from another cluster
 */
public record Table(
        String keyspace,
        String name,
        int id,
        List<Column> columns,
        int nextColumnId,
        int defaultTtlSeconds,
        String comment,
        List<Constraint> constraints,
        List<Index> indexes,
        boolean hasChangeFeed,
        @Nullable Migration migration) {
    private static final Comparator<Column> COLUMN_ORDER = Comparator.comparing(Column::kind)
            .thenComparingInt(Column::position)
            .thenComparing(Column::name);

    private static final Comparator<Constraint> CONSTRAINT_ORDER = Comparator.comparingInt(Constraint::columnId);

    public Table {
        columns = columns.stream().sorted(COLUMN_ORDER).toList();
        constraints = constraints.stream().sorted(CONSTRAINT_ORDER).toList();
        indexes = indexes.stream()
                .sorted(Comparator.comparingInt(Index::columnId))
                .toList();
    }

    public Table(
            String keyspace,
            String name,
            int id,
            List<Column> columns,
            int nextColumnId,
            int defaultTtlSeconds,
            String comment) {
        this(keyspace, name, id, columns, nextColumnId, defaultTtlSeconds, comment, List.of(), List.of(), false, null);
    }

    public List<Column> getColumns(Column.Kind kind) {
        return columns.stream().filter(column -> column.kind() == kind).toList();
    }

    public List<Column> getPartitionKey() {
        return getColumns(Column.Kind.PARTITION_KEY);
    }

    public List<Column> getClusteringKey() {
        return getColumns(Column.Kind.CLUSTERING);
    }

    public @Nullable Column findColumn(String columnName) {
        for (Column column : columns) {
            if (column.name().equals(columnName)) {
                return column;
            }
        }
        return null;
    }

    /** The column, or a {@link CqlException} if there is none. */
    public Column getColumn(String columnName) {
        Column column = findColumn(columnName);
        if (column == null) {
            throw CqlException.invalid("Undefined column name " + columnName + " in table " + this);
        }
        return column;
    }

    public List<Constraint> getConstraints(Column column) {
        int index =
                Collections.binarySearch(constraints, new Constraint(column.id(), List.of(), null), CONSTRAINT_ORDER);
        if (index < 0) {
            return List.of();
        }
        // A column has at most two, and the search may find either.
        return constraints.subList(Math.max(0, index - 1), Math.min(constraints.size(), index + 2)).stream()
                .filter(constraint -> constraint.columnId() == column.id())
                .toList();
    }

    public List<Constraint> getConstraints(Constraint.Validation validation) {
        return constraints.stream()
                .filter(constraint -> validation.equals(constraint.validation()))
                .toList();
    }

    public Table withConstraints(List<Constraint> newConstraints) {
        return new Table(
                keyspace,
                name,
                id,
                columns,
                nextColumnId,
                defaultTtlSeconds,
                comment,
                newConstraints,
                indexes,
                hasChangeFeed,
                migration);
    }

    public Table withOptions(int newDefaultTtlSeconds, String newComment) {
        return new Table(
                keyspace,
                name,
                id,
                columns,
                nextColumnId,
                newDefaultTtlSeconds,
                newComment,
                constraints,
                indexes,
                hasChangeFeed,
                migration);
    }

    public Table withIndexes(List<Index> newIndexes) {
        return new Table(
                keyspace,
                name,
                id,
                columns,
                nextColumnId,
                defaultTtlSeconds,
                comment,
                constraints,
                newIndexes,
                hasChangeFeed,
                migration);
    }

    /** This table without rows: it has the ID {@code firstId}, and its indexes have the following ones. */
    public Table withIdsFrom(int firstId) {
        return withId(firstId)
                .withMigration(migration == null ? null : migration.withCompletion())
                .withEmptyIndexes(firstId + 1, Index.State.READY);
    }

    /** Gives the indexes new IDs from {@code firstId}, and therefore no entries. */
    public Table withEmptyIndexes(int firstId, Index.State indexState) {
        List<Index> emptyIndexes = new ArrayList<>();
        for (Index index : indexes) {
            int indexId = firstId + emptyIndexes.size();
            emptyIndexes.add(
                    new Index(index.name(), indexId, index.columnId(), index.isUnique(), indexState, Index.NO_BUILDER));
        }
        return withIndexes(emptyIndexes);
    }

    private Table withId(int newId) {
        return new Table(
                keyspace,
                name,
                newId,
                columns,
                nextColumnId,
                defaultTtlSeconds,
                comment,
                constraints,
                indexes,
                hasChangeFeed,
                migration);
    }

    /** The table IDs under which the rows and the index entries of this table are stored. */
    public Stream<Integer> streamIds() {
        return Stream.concat(Stream.of(id), indexes.stream().map(Index::id));
    }

    public @Nullable Index findIndex(Column column) {
        for (Index index : indexes) {
            if (index.columnId() == column.id()) {
                return index;
            }
        }
        return null;
    }

    public Column getColumn(Index index) {
        return columns.stream()
                .filter(column -> column.id() == index.columnId())
                .findAny()
                .orElseThrow();
    }

    public Table withChangeFeed(boolean isEnabled) {
        return new Table(
                keyspace,
                name,
                id,
                columns,
                nextColumnId,
                defaultTtlSeconds,
                comment,
                constraints,
                indexes,
                isEnabled,
                migration);
    }

    public Table withMigration(@Nullable Migration newMigration) {
        return new Table(
                keyspace,
                name,
                id,
                columns,
                nextColumnId,
                defaultTtlSeconds,
                comment,
                constraints,
                indexes,
                hasChangeFeed,
                newMigration);
    }

    /** Whether some rows may still be only in the source of {@link #migration}. */
    public boolean isMigrating() {
        return migration != null && !migration.isComplete();
    }

    /** This table without what affects no result. */
    Table withoutCommentAndConstraints() {
        return comment.isEmpty() && constraints.isEmpty() && indexes.isEmpty() && !hasChangeFeed && migration == null
                ? this
                : new Table(keyspace, name, id, columns, nextColumnId, defaultTtlSeconds, "");
    }

    public Table withColumns(List<Column> newColumns) {
        int highestId = newColumns.stream().mapToInt(Column::id).max().orElseThrow();
        Set<Integer> columnIds = newColumns.stream().map(Column::id).collect(Collectors.toSet());
        return new Table(
                keyspace,
                name,
                id,
                newColumns,
                Math.max(nextColumnId, highestId + 1),
                defaultTtlSeconds,
                comment,
                constraints.stream()
                        .filter(constraint -> columnIds.contains(constraint.columnId()))
                        .toList(),
                indexes,
                hasChangeFeed,
                migration);
    }

    @Override
    public String toString() {
        return keyspace + "." + name;
    }
}
