package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;

import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.command.Operand;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.DataType;
import io.rondo.cql.where.WhereClause;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows that the LET clauses of a transaction name. They are the first rows of its {@link WriteProgram}. */
final class Lets {
    static final Lets NONE = new Lets();

    /** The row at {@code rowIndex} is followed by the static row, if {@code readsStaticRow}. */
    record Let(TableLayout layout, WhereClause where, List<Column> columns, int rowIndex, boolean readsStaticRow) {}

    /** {@code name.column}, or an element or field of it. */
    record Reference(Let let, ColumnPath path) {
        ColumnReference bind(Bindings bindings) {
            return path.bindReference(bindings, let.rowIndex() + (path.isStatic() ? 1 : 0));
        }
    }

    private final Map<String, Let> lets = new LinkedHashMap<>();
    private int rowCount;

    void define(String name, TermCompiler compiler, DataStatement.Select select) {
        TableLayout layout = compiler.getLayout();
        WhereClause where = WhereClause.compile(compiler, select.where());
        boolean namesOneRow =
                layout.table().columns().stream().filter(Column::isPrimaryKey).allMatch(where::hasSingleValue);
        boolean hasOtherClauses = select.isJson()
                || select.isDistinct()
                || !select.groupBy().isEmpty()
                || select.perPartitionLimit() != null;
        if (!namesOneRow || where.findFilteredColumn() != null || where.hasTokenBounds() || hasOtherClauses) {
            throw invalid("LET " + name + " must select one row, by = on every primary key column and nothing else");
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
        if (lets.put(name, new Let(layout, where, columns, rowCount, readsStaticRow)) != null) {
            throw invalid("The name " + name + " is used by more than one LET");
        }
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

    boolean isReference(Expression expression) {
        return switch (expression) {
            case Expression.Field field -> findLet(field.target()) != null || isReference(field.target());
            case Expression.Element element -> isReference(element.target());
            default -> false;
        };
    }

    /** Compiles an expression that {@link #isReference}. */
    Reference compileReference(TermCompiler compiler, Expression expression) {
        if (!isReference(expression)) {
            throw invalid("Expected a column of a LET, such as name.column");
        }
        if (expression instanceof Expression.Element element) {
            Reference outer = compileReference(compiler, element.target());
            return new Reference(outer.let(), outer.path().selectElement(compiler, element.key()));
        }
        Expression.Field field = (Expression.Field) expression;
        Let let = findLet(field.target());
        if (let == null) {
            Reference outer = compileReference(compiler, field.target());
            return new Reference(outer.let(), outer.path().selectField(field.name()));
        }
        Column column = let.layout().table().getColumn(field.name());
        if (!let.columns().contains(column)) {
            throw invalid("The LET does not select column " + column.name());
        }
        return new Reference(let, ColumnPath.of(column));
    }

    /** Compiles a reference that the command evaluates. The command knows cells, not keys. */
    Reference compileCellReference(TermCompiler compiler, Expression expression) {
        Reference reference = compileReference(compiler, expression);
        if (reference.path().column().isPrimaryKey()) {
            throw unsupported("a reference to the primary key column "
                    + reference.path().column().name() + " outside SELECT");
        }
        return reference;
    }

    /** Compiles a term, or a reference of the same type. */
    Function<Bindings, Operand> compileOperand(
            TermCompiler compiler, Expression expression, String name, DataType type) {
        if (!isReference(expression)) {
            Term term = compiler.compile(expression, name, type);
            return bindings -> Operand.of(term.evaluateOrUnset(bindings));
        }
        Reference reference = compileCellReference(compiler, expression);
        if (!reference.path().type().freeze().equals(type.freeze())) {
            throw invalid("Cannot use %s of type %s for %s of type %s"
                    .formatted(reference.path().name(), reference.path().type(), name, type));
        }
        return bindings -> reference.bind(bindings);
    }

    void bind(Bindings bindings, ProgramBuilder program, boolean areReturned) {
        for (Let let : lets.values()) {
            Partition partition = let.where().bindPartitions(bindings).getFirst();
            program.addRow(
                    let.layout(),
                    partition.getKey(let.where()
                            .getClustering()
                            .bindSlices(bindings)
                            .getFirst()
                            .start()),
                    areReturned);
            if (let.readsStaticRow()) {
                program.addRow(let.layout(), partition.getKey(Slice.STATIC_ROW.start()), areReturned);
            }
        }
    }
}
