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
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.bytes.ByteView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The SELECT clause: how a result row is computed from a table row and the aggregates of its group. */
public record Selection(
        List<ColumnSpec> columns, List<Term> terms, List<Aggregate> aggregates, Set<Column> sourceColumns) {
    /** Copying a value is this many times cheaper than computing one. */
    private static final int COPY_COST_DIVISOR = 4;

    public static Selection compile(TermCompiler statementCompiler, DataStatement.Select select) {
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
        long outerBytes = bindings.getLiveBytes();
        int startBytes = rows.getByteCount();
        for (int index = 0; index < terms.size(); index++) {
            ByteView value = terms.get(index).evaluateToView(bindings);
            bindings.setLiveBytes(outerBytes);
            bindings.reserveResult(
                    Math.min(Limits.MAX_RESULT_BYTES, rows.getByteCount() + (value == null ? 0 : value.getLength())));
            rows.addValue(value);
        }
        bindings.addComputation((rows.getByteCount() - startBytes) / COPY_COST_DIVISOR);
        rows.finishRow();
    }

    public static List<DataStatement.Selector> getSelectors(DataStatement.Select select, Table table) {
        return SelectorNames.expandWildcard(select.selectors(), table);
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
        Term json = new Term(NativeType.TEXT, bindings -> {
            long outerBytes = bindings.getLiveBytes();
            return bindings.writeJson(
                    "size in bytes of a result row",
                    Limits.MAX_RESULT_BYTES,
                    writer -> writer.writeObject(names, types, index -> {
                        bindings.setLiveBytes(outerBytes);
                        return terms.get(index).evaluate(bindings);
                    }));
        });
        return new Selection(
                List.of(layout.describe("[json]", NativeType.TEXT)), List.of(json), aggregates, sourceColumns);
    }
}
