package io.rondo.cql.command;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** One of the {@link Elements} of {@code target}, which has {@code type}, where the target or the key is computed. */
public record ElementLookup(DataType type, Operand target, Operand key) implements Operand {
    @Override
    public @Nullable ByteView getValue(InitialRows rows) {
        ByteView keyValue = key.getValue(rows);
        if (keyValue == null) {
            return null;
        }
        rows.addComputedBytes(keyValue.getLength());
        ByteView element = ElementCells.findElement(type, target.getCells(type, rows), keyValue, rows.getSteps());
        rows.addComputedBytes(-keyValue.getLength());
        if (element == null) {
            return null;
        }
        // A view would retain the whole of a computed target.
        rows.getSteps().addCopy(element.getLength());
        return ByteView.of(element.toArray());
    }

    @Override
    public void write(ByteWriter writer) {
        TypeCodec.write(type, Tag.ELEMENT_LOOKUP.writeTo(writer));
        target.write(writer);
        key.write(writer);
    }
}
