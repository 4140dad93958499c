package io.rondo.cql.select;

import io.rondo.cql.plan.ResultRows;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Aggregate;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Json;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The SELECT clause: how a result row is computed from a table row and the aggregates of its group. */
record Selection(List<ColumnSpec> columns, List<Term> terms, List<Aggregate> aggregates, Set<Column> sourceColumns) {
    static Selection compile(TermCompiler statementCompiler, DataStatement.Select select) {
        TableLayout layout = statementCompiler.getLayout();
        List<Aggregate> aggregates = new ArrayList<>();
        TermCompiler compiler = statementCompiler.forSelectors(aggregates);
        List<ColumnSpec> columns = new ArrayList<>();
        List<Term> terms = new ArrayList<>();
        for (DataStatement.Selector selector : getSelectors(select, layout.table())) {
            Term term = compiler.compileInferred(selector.expression(), "[selection]", null);
            terms.add(term);
            String name = Objects.requireNonNullElseGet(
                    selector.alias(), () -> getDefaultName(selector.expression(), term, layout.table()));
            columns.add(layout.describe(name, term.type()));
        }
        Selection selection = new Selection(List.copyOf(columns), terms, aggregates, compiler.getReferencedColumns());
        return select.isJson() ? selection.toJson(layout) : selection;
    }

    /** Appends the result row for the current row of {@code bindings}. */
    void appendRow(Bindings bindings, ResultRows rows) {
        for (int index = 0; index < terms.size(); index++) {
            rows.addValue(terms.get(index).evaluateToView(bindings));
        }
        rows.finishRow();
    }

    private byte[] @Nullable [] evaluate(Bindings bindings) {
        byte[] @Nullable [] values = new byte[terms.size()][];
        long byteCount = 0;
        for (int index = 0; index < values.length; index++) {
            byte[] value = terms.get(index).evaluate(bindings);
            values[index] = value;
            byteCount += value == null ? 0 : value.length;
            Limits.check("size in bytes of a result row", byteCount, Limits.MAX_RESULT_BYTES);
        }
        return values;
    }

    static List<DataStatement.Selector> getSelectors(DataStatement.Select select, Table table) {
        if (!select.selectors().isEmpty()) {
            return select.selectors();
        }
        return table.columns().stream()
                .map(column ->
                        new DataStatement.Selector(new Expression.Identifier(column.name()), null, column.name()))
                .toList();
    }

    /** As in Cassandra, a cast to its own type keeps the name of a column, unless that is in descending order. */
    private static String getDefaultName(Expression expression, Term term, Table table) {
        return expression instanceof Expression.Cast cast
                        && cast.operand() instanceof Expression.Identifier(String name)
                        && table.getColumn(name).type().equals(term.type())
                        && !table.getColumn(name).isDescending()
                ? name
                : SelectorNames.getName(expression);
    }

    private Selection toJson(TableLayout layout) {
        List<String> names = columns.stream().map(ColumnSpec::name).toList();
        List<DataType> types = columns.stream().map(ColumnSpec::type).toList();
        Term json = new Term(
                NativeType.TEXT,
                bindings -> Values.ofText(Json.formatObject(names, types, Arrays.asList(evaluate(bindings)))));
        return new Selection(
                List.of(layout.describe("[json]", NativeType.TEXT)), List.of(json), aggregates, sourceColumns);
    }
}
