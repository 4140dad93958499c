package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates {@code cells} after the first {@code mutationCount} mutations of the program, so that computed assignments accumulate. */
public record CurrentValue(Operand.OfColumn cells, int mutationCount) implements Operand {
    @Override
    public @Nullable ByteView getValue(InitialRows rows) {
        return cells.getValue(loadColumn(rows), rows);
    }

    @Override
    public List<Cell> getCells(DataType type, InitialRows rows) {
        return ((ColumnReference) cells).getCells(loadColumn(rows), rows);
    }

    private StoredRow loadColumn(InitialRows rows) {
        return rows.getResolver().loadColumn(cells.rowIndex(), cells.columnId(), mutationCount);
    }

    @Override
    public void write(ByteWriter writer) {
        cells.write(Tag.CURRENT_VALUE.writeTo(writer));
        writer.writeVarint(mutationCount);
    }
}
