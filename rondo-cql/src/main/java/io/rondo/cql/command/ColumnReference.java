package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A value in the state before a {@link WriteCommand}.
 *
 * @param rowIndex an index into {@link WriteProgram#rows}
 * @param columnId {@link Cell#ROW_MARKER} refers to the row itself: an empty value if it exists, otherwise null
 * @param key if not null, selects one of the {@link Elements} of the column
 */
public record ColumnReference(int rowIndex, int columnId, DataType columnType, byte @Nullable [] key) {
    private static final ByteView EMPTY_VALUE = new ByteView();

    public static ColumnReference ofRow(int rowIndex) {
        return new ColumnReference(rowIndex, Cell.ROW_MARKER, NativeType.BLOB, null);
    }

    DataType getValueType() {
        return key == null ? columnType : Elements.getValueType(columnType, key);
    }

    /** The value in {@code row}, which is a state of the row at {@link #rowIndex}. */
    @Nullable
    ByteView getValue(StoredRow row) {
        if (columnId == Cell.ROW_MARKER) {
            return row.isLive() ? EMPTY_VALUE : null;
        }
        ByteView value = row.findValue(columnId, columnType);
        return key == null
                ? value
                : ByteView.ofNullable(Elements.find(columnType, ByteView.toNullableArray(value), key));
    }

    void write(ByteWriter writer) {
        TypeCodec.write(columnType, writer.writeVarint(rowIndex).writeVarint(columnId - Cell.ROW_MARKER));
        writer.writeNullableBytes(key);
    }

    static ColumnReference read(ByteReader reader) {
        return new ColumnReference(
                reader.readVarint(),
                reader.readVarint() + Cell.ROW_MARKER,
                TypeCodec.read(reader),
                reader.readNullableBytes());
    }
}
