package io.rondo.cql.command;

import io.rondo.cql.row.StoredRow;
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
    ByteView getValue(List<StoredRow> rows) {
        return reference == null ? constant : reference.getValue(rows.get(reference.rowIndex()));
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
