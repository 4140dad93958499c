package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value in the state before a {@link WriteCommand}.
 *
 * @param rowIndex an index into {@link WriteProgram#rows}
 * @param columnId {@link Cell#ROW_MARKER} refers to the row itself: an empty value if it exists, otherwise null
 * @param key if not null, selects one of the {@link Elements} of the column
 */
public record ColumnReference(int rowIndex, int columnId, DataType columnType, byte @Nullable [] key)
        implements Operand.OfColumn {
    /** The steps of finding a column in a row. */
    static final int LOOKUP_STEPS = 16;

    public static ColumnReference ofRow(int rowIndex) {
        return new ColumnReference(rowIndex, Cell.ROW_MARKER, NativeType.BLOB, null);
    }

    DataType getValueType() {
        return key == null ? columnType : Elements.getValueType(columnType, key);
    }

    @Override
    public @Nullable ByteView getValue(StoredRow row, InitialRows rows) {
        StepCounter steps = rows.getSteps();
        steps.addSteps(LOOKUP_STEPS);
        if (columnId == Cell.ROW_MARKER) {
            return row.isLive() ? ElementCells.EMPTY_VALUE : null;
        }
        if (key != null) {
            List<Cell> cells = new ColumnReference(rowIndex, columnId, columnType, null).getCells(row, rows);
            return ElementCells.findElement(columnType, cells, ByteView.of(key), steps);
        }
        ByteView value = row.findValue(columnId, columnType);
        if (value != null && columnType.isMultiCell()) {
            steps.addSteps(2L * row.getCells(columnId).size());
            steps.addCopy(value.getLength());
        }
        return value;
    }

    /** Whether {@link #getValue} is not null, without serializing a collection. */
    boolean isPresent(StoredRow row, InitialRows rows) {
        return (key == null && columnType.isMultiCell()) ? row.findCell(columnId) != null : getValue(row, rows) != null;
    }

    @Override
    public List<Cell> getCells(DataType type, InitialRows rows) {
        return getCells(rows.getRow(rowIndex), rows);
    }

    /** The {@link ElementCells} of {@link #getValue}. */
    List<Cell> getCells(StoredRow row, InitialRows rows) {
        rows.getSteps().addSteps(LOOKUP_STEPS);
        if (key != null || !columnType.isMultiCell()) {
            return rows.splitFrozenValue(row, this);
        }
        List<Cell> cells = row.getCells(columnId);
        if (!(columnType instanceof StructType struct)) {
            return cells;
        }
        // A write under a newer schema may have stored further fields.
        int endIndex = cells.size();
        while (endIndex > 0
                && requireNonNull(cells.get(endIndex - 1).getKey()).toLong()
                        >= struct.fieldTypes().size()) {
            endIndex--;
        }
        return cells.subList(0, endIndex);
    }

    @Override
    public void write(ByteWriter writer) {
        writeFields(Tag.COLUMN_REFERENCE.writeTo(writer));
    }

    void writeFields(ByteWriter writer) {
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
