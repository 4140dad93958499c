package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.command.ResultEstimate;
import io.rondo.cql.plan.Result;
import io.rondo.cql.row.Limits;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.where.WhereClause;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.function.Function;

/** The SELECT of a transaction, whose rows the transaction's command reads. */
public final class EmbeddedSelect {
    private final Query query;
    private final int[] cellColumnIds;

    public EmbeddedSelect(TermCompiler compiler, DataStatement.Select select) {
        query = Query.compile(compiler, select, false);
        if (!query.where().namesPartitions()) {
            throw invalid("The SELECT of a transaction must restrict the partition key by = or IN");
        }
        // A selector that fails would hide the result of a transaction that has been applied.
        if (!select.selectors().stream().allMatch(selector -> selector.expression() instanceof Expression.Identifier)) {
            throw invalid("The SELECT of a transaction can only select plain columns");
        }
        Table table = query.layout().table();
        cellColumnIds = Selection.getSelectors(select, table).stream()
                .map(selector -> table.getColumn(((Expression.Identifier) selector.expression()).name()))
                .filter(column -> !column.isPrimaryKey())
                .mapToInt(Column::id)
                .toArray();
    }

    public List<ColumnSpec> getResultColumns() {
        return query.selection().columns();
    }

    public WhereClause getWhereClause() {
        return query.where();
    }

    public List<Integer> getPartitionKeyIndexes() {
        return query.where().getPartitionKeyIndexes();
    }

    /** The spans that a transaction reads for this statement. */
    public List<Span> bindSpans(Bindings bindings) {
        return PartitionSpans.bindSpans(query, bindings, null).stream()
                .map(span -> PartitionSpans.limit(span, query.isReversed(), Span.UNLIMITED, Limits.MAX_REQUEST_BYTES))
                .toList();
    }

    /** Describes the rows that this statement is certain to return, from {@code spanCount} of {@link #bindSpans}. */
    public ResultEstimate.Select bindEstimate(Bindings bindings, int spanCount) {
        int rowLimit = Math.min(
                BoundQuery.bindLimit(query.limit(), bindings),
                BoundQuery.bindLimit(query.perPartitionLimit(), bindings));
        boolean dropsRows = query.groupKey() != null || query.where().findFilteredColumn() != null;
        return new ResultEstimate.Select(spanCount, dropsRows ? 0 : rowLimit, cellColumnIds);
    }

    /**
     * Returns the function that computes the result from all rows of {@link #bindSpans}. Invalid limits and filter
     * values are refused now, before the transaction runs.
     */
    public Function<ReadResult, Result> bindFormatter(Bindings bindings) {
        BoundQuery bound = BoundQuery.bind(query, bindings, Integer.MAX_VALUE, null);
        return result -> {
            ResultBuilder builder = ResultBuilder.take(bound);
            boolean isExhausted = result.pages().stream()
                    .flatMap(page -> page.rows().stream())
                    .allMatch(row -> builder.add(row, result));
            return builder.build(isExhausted);
        };
    }
}
