package io.rondo.cql.write;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.command.RowConstraints;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.CheckRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects the constraints that a statement could violate. It computes once for each table what does not depend on the statement.
 *
 * @param ofNewRow those on the key and each NOT NULL, which a new row can violate whichever columns the statement names
 * @param patternsByColumnId the constraints of each column that has a regular expression. They are never combined with others, so a request
 *     carries and compiles them once, whichever sets of columns its statements name.
 */
record TableConstraints(
        List<RowConstraints> ofNewRow, List<RowConstraints> all, Map<Integer, RowConstraints> patternsByColumnId) {
    /** Keys compare by identity. */
    private static final Cache<Table, TableConstraints> CACHE =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    static List<RowConstraints> selectAll(Table table) {
        return table.constraints().isEmpty()
                ? List.of()
                : CACHE.get(table, TableConstraints::create).all();
    }

    /** @param columns those that the statement writes */
    static List<RowConstraints> selectForColumns(Table table, Stream<Column> columns, SchemaScope scope) {
        if (table.constraints().isEmpty()) {
            return List.of();
        }
        TableConstraints cached = CACHE.get(table, TableConstraints::create);
        List<RowConstraints> written = encodeConstraints(
                table,
                cached.patternsByColumnId(),
                columns.distinct()
                        .flatMap(column -> table.getConstraints(column).stream())
                        .toList());
        written.forEach(constraints -> scope.addDerivedBytes(constraints.getEncodedLength()));
        return Stream.concat(written.stream(), cached.ofNewRow().stream()).toList();
    }

    private static TableConstraints create(Table table) {
        List<Constraint> ofNewRow = new ArrayList<>();
        Map<Integer, RowConstraints> patternsByColumnId = new HashMap<>();
        for (Column column : table.columns()) {
            List<Constraint> constraints = table.getConstraints(column);
            if (constraints.stream().anyMatch(Constraint::hasPattern)) {
                patternsByColumnId.put(column.id(), requireNonNull(RowConstraints.create(table, constraints)));
            }
            if (column.isPrimaryKey()) {
                ofNewRow.addAll(constraints);
            } else if (constraints.stream()
                    .anyMatch(constraint -> constraint.rules().contains(CheckRule.NOT_NULL))) {
                ofNewRow.add(new Constraint(column.id(), List.of(CheckRule.NOT_NULL), null));
            }
        }
        return new TableConstraints(
                encodeConstraints(table, patternsByColumnId, ofNewRow),
                encodeConstraints(table, patternsByColumnId, table.constraints()),
                patternsByColumnId);
    }

    private static List<RowConstraints> encodeConstraints(
            Table table, Map<Integer, RowConstraints> patternsByColumnId, List<Constraint> constraints) {
        Map<Boolean, List<Constraint>> constraintsByHasPattern =
                constraints.stream().collect(Collectors.partitioningBy(Constraint::hasPattern));
        return Stream.concat(
                        Stream.ofNullable(
                                RowConstraints.create(table, requireNonNull(constraintsByHasPattern.get(false)))),
                        requireNonNull(constraintsByHasPattern.get(true)).stream()
                                .map(constraint -> requireNonNull(patternsByColumnId.get(constraint.columnId()))))
                .toList();
    }
}
