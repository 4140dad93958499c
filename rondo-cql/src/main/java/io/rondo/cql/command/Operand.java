package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.type.DataType;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of a condition or an assignment: a constant, or in a transaction a value that a LET has read. */
public record Operand(@Nullable ByteView constant, @Nullable ColumnReference reference) {
    public static final Operand NULL = of(null);

    public static Operand of(byte @Nullable [] constant) {
        return new Operand(ByteView.ofNullable(constant), null);
    }

    @Nullable
    ByteView getValue(InitialRows rows) {
        return reference == null ? constant : reference.getValue(rows.getRow(reference.rowIndex()), rows);
    }

    /** The {@link ElementCells} of {@link #getValue}, which has {@code type}. */
    List<Cell> getCells(DataType type, InitialRows rows) {
        return reference == null
                ? ElementCells.splitValue(type, constant, rows.getSteps())
                : reference.getCells(rows.getRow(reference.rowIndex()), rows);
    }

    void write(ByteWriter writer) {
        writer.writeBoolean(reference != null);
        if (reference == null) {
            writer.writeNullableView(constant);
        } else {
            reference.write(writer);
        }
    }

    static Operand read(ByteReader reader) {
        return reader.readBoolean()
                ? new Operand(null, ColumnReference.read(reader))
                : new Operand(reader.readNullableView(), null);
    }
}
