package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.RowConstraints;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.RowView;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.StatementScope;
import io.rondo.cql.type.Json;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a table page by page, and stops at the first row that violates a constraint. It holds one page at a time. */
public final class ValidationScan {
    private static final int MAX_KEY_VALUE_LENGTH = 200;

    /**
     * A stored row that breaks a constraint.
     *
     * @param constraint its description
     * @param row its primary key, as relations
     */
    public record Violation(Table table, String constraint, String row) {}

    private final Query query;
    private final Function<RowView, @Nullable String> validator;
    private volatile @Nullable Violation violation;

    public ValidationScan(Table table, List<Constraint> constraints) {
        QualifiedName name = new QualifiedName(table.keyspace(), table.name());
        DataStatement.Select select = (DataStatement.Select) StatementParser.parse("SELECT (boolean) true FROM %s.%s"
                        .formatted(Identifiers.quoteName(table.keyspace()), Identifiers.quoteName(table.name())))
                .statement();
        SchemaScope schema = new SchemaScope(Schema.ofDefinitions(List.of(table), List.of()), null);
        query = Query.compile(new StatementScope(schema, 0).createCompiler(name), select);
        validator = requireNonNull(RowConstraints.create(table, constraints)).createValidator();
    }

    /** The first violation in the pages so far. */
    public @Nullable Violation getViolation() {
        return violation;
    }

    /** Completes {@code execution} with a page whose paging state continues the scan. */
    public void scanPage(Execution execution) {
        Bindings bindings = new Bindings(execution, 0);
        byte[] encodedState = execution.getCaller().getPagingState();
        PagingState state = encodedState == null
                ? null
                : PagingState.decode(encodedState, query.layout().table().id());
        // The count of earlier rows is dropped, because it would end the scan at the highest int.
        PagingState position = state == null ? null : new PagingState(state.lastKey(), 0, 0);
        BoundQuery bound = new BoundQuery(
                query,
                bindings,
                this::testRow,
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                execution.getCaller().getPageSize(),
                position);
        ScanSource source = new ScanSource(query, query.where().bindTokenRange(bindings), execution, position);
        new ScanReader(execution, source, ResultBuilder.take(bound)).start(false);
    }

    private boolean testRow(RowView row) {
        String constraint = violation == null ? validator.apply(row) : null;
        if (constraint != null) {
            violation = new Violation(query.layout().table(), constraint, formatKey(row));
        }
        return true;
    }

    private String formatKey(RowView row) {
        return query.layout().table().columns().stream()
                .filter(column -> column.isPrimaryKey() && row.getValue(column) != null)
                .map(column -> ("%s = %." + MAX_KEY_VALUE_LENGTH + "s")
                        .formatted(
                                Identifiers.quoteName(column.name()), Json.format(column.type(), row.getValue(column))))
                .collect(Collectors.joining(" AND "));
    }
}
