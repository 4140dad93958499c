package io.rondo.cql.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.command.RowConstraints;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.CheckRule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Selects the constraints that a statement could violate. It computes once for each table what does not depend on the statement.
 *
 * @param ofNewRow those on the key and each NOT NULL, which a new row can violate whichever columns the statement names
 */
record TableConstraints(List<RowConstraints> ofNewRow, List<RowConstraints> all) {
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
        List<RowConstraints> written = encodeConstraints(
                table,
                columns.distinct()
                        .flatMap(column -> table.getConstraints(column).stream())
                        .toList());
        written.forEach(constraints -> scope.addDerivedBytes(constraints.getEncodedLength()));
        return Stream.concat(written.stream(), CACHE.get(table, TableConstraints::create).ofNewRow().stream())
                .toList();
    }

    private static TableConstraints create(Table table) {
        List<Constraint> ofNewRow = new ArrayList<>();
        for (Column column : table.columns()) {
            List<Constraint> constraints = table.getConstraints(column);
            if (column.isPrimaryKey()) {
                ofNewRow.addAll(constraints);
            } else if (constraints.stream()
                    .anyMatch(constraint -> constraint.rules().contains(CheckRule.NOT_NULL))) {
                ofNewRow.add(new Constraint(column.id(), List.of(CheckRule.NOT_NULL), null));
            }
        }
        return new TableConstraints(encodeConstraints(table, ofNewRow), encodeConstraints(table, table.constraints()));
    }

    private static List<RowConstraints> encodeConstraints(Table table, List<Constraint> constraints) {
        RowConstraints encoded = RowConstraints.create(table, constraints);
        return encoded == null ? List.of() : List.of(encoded);
    }
}
