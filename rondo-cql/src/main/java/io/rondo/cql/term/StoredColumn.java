package io.rondo.cql.term;

import io.rondo.cql.command.CellTime;
import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.command.CurrentValue;
import io.rondo.cql.command.KeyReference;
import io.rondo.cql.command.Operand;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column that an expression of a write reads, in a row that a LET names or in the statement's own row.
 *
 * @param letRowIndex the index in the program of the LET's row, which its static row follows; or {@link #OWN_ROW}
 */
public record StoredColumn(TableLayout layout, Column column, int letRowIndex) {
    public static final int OWN_ROW = -1;

    /** Gives names their meaning in one part of a write. */
    public interface Resolver {
        /** Null unless {@code expression} is a whole column. */
        @Nullable
        StoredColumn findColumn(Expression expression);
    }

    /** The row to which a statement is being bound. */
    public interface OwnRow {
        int getRowIndex(Column column);

        /** The number of mutations of the program after which {@code column} is read. */
        int getMutationCount(Column column);
    }

    Term compileValue() {
        if (!column.isPrimaryKey()) {
            return compileRead(
                    column.type(), rowIndex -> new ColumnReference(rowIndex, column.id(), column.type(), null));
        }
        List<Column> keyColumns =
                column.kind() == Column.Kind.CLUSTERING ? layout.clusteringKey() : layout.partitionKey();
        return Term.defer(
                column.type(),
                bindings ->
                        new KeyReference(getRowIndex(bindings), keyColumns, column.position(), letRowIndex != OWN_ROW));
    }

    Term compileCellTime(boolean isTtl) {
        return compileRead(
                isTtl ? NativeType.INT : NativeType.BIGINT, rowIndex -> new CellTime(rowIndex, column.id(), isTtl));
    }

    private Term compileRead(DataType type, IntFunction<Operand.OfColumn> ofRowIndex) {
        return Term.defer(type, bindings -> {
            Operand.OfColumn cells = ofRowIndex.apply(getRowIndex(bindings));
            int mutationCount = letRowIndex == OWN_ROW ? bindings.getOwnRow().getMutationCount(column) : 0;
            return mutationCount == 0 ? cells : new CurrentValue(cells, mutationCount);
        });
    }

    private int getRowIndex(Bindings bindings) {
        return letRowIndex == OWN_ROW
                ? bindings.getOwnRow().getRowIndex(column)
                : letRowIndex + (column.kind() == Column.Kind.STATIC ? 1 : 0);
    }
}
