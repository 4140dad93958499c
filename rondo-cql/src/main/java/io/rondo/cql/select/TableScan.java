package io.rondo.cql.select;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.RowView;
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
import io.rondo.cql.where.TokenRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Shows every row of a table to the node itself, one page at a time. A page ends after 4 MiB of stored rows. */
public final class TableScan {
    private static final int MAX_KEY_VALUE_LENGTH = 200;

    private final Query query;
    private final TokenRange tokens;

    public TableScan(Table table) {
        this(table, TokenRange.ALL);
    }

    TableScan(Table table, TokenRange tokens) {
        this.tokens = tokens;
        QualifiedName name = new QualifiedName(table.keyspace(), table.name());
        DataStatement.Select select = (DataStatement.Select) StatementParser.parse("SELECT (boolean) true FROM %s.%s"
                        .formatted(Identifiers.quoteName(table.keyspace()), Identifiers.quoteName(table.name())))
                .statement();
        SchemaScope schema = new SchemaScope(Schema.ofDefinitions(List.of(table), List.of()), null);
        query = Query.compile(new StatementScope(schema, 0).createCompiler(name), select, false);
    }

    /** The primary key of {@code row}, as relations. */
    public static String formatKey(Table table, RowView row) {
        return table.columns().stream()
                .filter(column -> column.isPrimaryKey() && row.getValue(column) != null)
                .map(column -> "%s = %s"
                        .formatted(
                                Identifiers.quoteName(column.name()),
                                Json.formatPrefix(column.type(), row.getValue(column), MAX_KEY_VALUE_LENGTH)))
                .collect(Collectors.joining(" AND "));
    }

    /** The fraction of the ring that precedes {@code pagingState}. */
    public static double computeProgress(Table table, byte[] pagingState) {
        return 0.5 + PagingState.decode(pagingState, table.id()).getPartition().token() / 0x1p64;
    }

    /** Passes the rows of a page to {@code visitor}, and completes {@code execution} with the paging state that continues the scan. */
    public void scanPage(Execution execution, Consumer<RowView> visitor) {
        Bindings bindings = new Bindings(execution, 0);
        byte[] encodedState = execution.getCaller().getPagingState();
        PagingState state = encodedState == null
                ? null
                : PagingState.decode(encodedState, query.layout().table().id());
        // The count of earlier rows is dropped, because it would end the scan at the highest int.
        PagingState position = state == null ? null : new PagingState(state.lastKey(), 0, 0);
        Predicate<RowView> filter = row -> {
            visitor.accept(row);
            return true;
        };
        BoundQuery bound = new BoundQuery(
                query,
                bindings,
                filter,
                Integer.MAX_VALUE,
                Integer.MAX_VALUE,
                execution.getCaller().getPageSize(),
                position);
        ScanSource source = new ScanSource(query, tokens, execution, position);
        new ScanReader(execution, source, ResultBuilder.takeForVisitor(bound)).start(false);
    }
}
