package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.RowLocator;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.select.Query;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.StoredColumn;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.where.ClusteringRestrictions;
import io.rondo.cql.where.ComputedKeys;
import io.rondo.cql.where.WhereClause;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that the LET clauses of a transaction name. They are the first rows of its {@link WriteProgram}. */
final class Lets implements StoredColumn.Resolver {
    static final Lets NONE = new Lets();

    /**
     * The row at {@code rowIndex} is followed by the static row, if {@code readsStaticRow}.
     *
     * @param locatorKind null if the values of the request determine the row
     */
    record Let(
            TableLayout layout,
            WhereClause where,
            List<Column> columns,
            int rowIndex,
            boolean readsStaticRow,
            RowLocator.@Nullable Kind locatorKind) {}

    private final Map<String, Let> lets = new LinkedHashMap<>();
    private final Map<Integer, Let> letsByRowIndex = new HashMap<>();
    private int rowCount;

    void define(String name, TermCompiler compiler, DataStatement.Select select) {
        TableLayout layout = compiler.getLayout();
        WhereClause where = WhereClause.compile(compiler.forStoredColumns(this), select.where());
        boolean namesOneRow =
                layout.table().columns().stream().filter(Column::isPrimaryKey).allMatch(where::hasSingleValue);
        boolean hasOtherClauses = select.isJson()
                || select.isDistinct()
                || !select.groupBy().isEmpty()
                || select.perPartitionLimit() != null;
        boolean takesFirstRow = select.limit() instanceof Expression.Literal limit
                && limit.text().equals("1")
                && where.namesPartitions()
                && !where.hasIn(Column.Kind.PARTITION_KEY)
                && !where.hasIn(Column.Kind.CLUSTERING);
        if (!(namesOneRow || takesFirstRow)
                || where.findFilteredColumn() != null
                || where.hasTokenBounds()
                || hasOtherClauses) {
            throw invalid(
                    "LET " + name
                            + " must select one row, by = on every primary key column, or by LIMIT 1 in one slice of one partition");
        }
        RowLocator.Kind locatorKind = null;
        if (!namesOneRow || ComputedKeys.isComputed(where.getClustering())) {
            ComputedKeys.checkLocatable(where.getClustering());
            locatorKind = namesOneRow
                    ? RowLocator.Kind.ROW
                    : Query.isReversed(select, layout, where) ? RowLocator.Kind.REVERSED_SLICE : RowLocator.Kind.SLICE;
        }
        List<Column> columns = select.selectors().isEmpty() ? layout.table().columns() : new ArrayList<>();
        for (DataStatement.Selector selector : select.selectors()) {
            if (!(selector.expression() instanceof Expression.Identifier(String columnName))
                    || selector.alias() != null) {
                throw invalid("LET " + name + " can only select plain columns");
            }
            columns.add(layout.table().getColumn(columnName));
        }
        // With *, a retry must find the same rows in its stored result even if a static column was added meanwhile.
        boolean readsStaticRow = select.selectors().isEmpty()
                ? !layout.clusteringKey().isEmpty()
                : columns.stream().anyMatch(column -> column.kind() == Column.Kind.STATIC);
        if (lets.put(name, new Let(layout, where, columns, rowCount, readsStaticRow, locatorKind)) != null) {
            throw invalid("The name " + name + " is used by more than one LET");
        }
        letsByRowIndex.put(rowCount, requireNonNull(lets.get(name)));
        rowCount += readsStaticRow ? 2 : 1;
    }

    Collection<Let> getAll() {
        return lets.values();
    }

    /** The LET that {@code expression} names, or null. */
    @Nullable
    Let findLet(Expression expression) {
        return expression instanceof Expression.Identifier(String name) ? lets.get(name) : null;
    }

    @Override
    public @Nullable StoredColumn findColumn(Expression expression) {
        Let let = expression instanceof Expression.Field field ? findLet(field.target()) : null;
        if (let == null) {
            return null;
        }
        Column column = let.layout().table().getColumn(((Expression.Field) expression).name());
        if (!let.columns().contains(column)) {
            throw invalid("The LET does not select column " + column.name());
        }
        return new StoredColumn(let.layout(), column, let.rowIndex());
    }

    /** The column if {@code expression} is {@code name.column}, or a field or element of it whose key needs no stored value. */
    static @Nullable StoredColumn findPlainReference(TermCompiler compiler, Expression expression) {
        Expression column = switch (expression) {
            case Expression.Field field when field.target() instanceof Expression.Field -> field.target();
            case Expression.Element element when !element.key().containsName() -> element.target();
            default -> expression;
        };
        return column instanceof Expression.Field ? compiler.findStoredColumn(column) : null;
    }

    int getRowCount() {
        return rowCount;
    }

    Let getLet(int rowIndex) {
        return requireNonNull(letsByRowIndex.get(rowIndex));
    }

    void bind(Bindings bindings, ProgramBuilder program, boolean areReturned) {
        for (Let let : lets.values()) {
            Partition partition = let.where().bindPartitions(bindings).getFirst();
            ClusteringRestrictions clustering = let.where().getClustering();
            RowLocator.Kind kind = let.locatorKind();
            if (kind == null) {
                program.addRow(
                        let.layout(),
                        partition.getKey(
                                clustering.bindSlices(bindings).getFirst().start()),
                        areReturned);
            } else {
                program.addRow(let.layout(), partition, ComputedKeys.bindLocator(clustering, kind, bindings));
            }
            if (let.readsStaticRow()) {
                program.addRow(let.layout(), partition.getKey(Slice.STATIC_ROW.start()), areReturned);
            }
        }
        program.finishLets();
    }
}
