package io.rondo.cql.command;

import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression of a {@link WriteProgram}. The coordinator has evaluated every part that needs no stored value to a {@link Constant}.
 * Release 0.6.0 knows only constants and {@link ColumnReference}s.
 */
public sealed interface Operand
        permits Operand.Constant,
                Operand.OfColumn,
                Connective,
                CurrentValue,
                ElementLookup,
                FunctionCall,
                KeyReference,
                ValueTest {
    /** The first byte of an encoded operand is its ordinal. */
    enum Tag {
        CONSTANT,
        COLUMN_REFERENCE,
        FUNCTION_CALL,
        ELEMENT_LOOKUP,
        CONNECTIVE,
        CURRENT_VALUE,
        CELL_TIME,
        KEY_REFERENCE,
        VALUE_TEST;

        private static final Tag[] TAGS = values();

        ByteWriter writeTo(ByteWriter writer) {
            return writer.writeByte(ordinal());
        }
    }

    /** Constants are created only through this interface, so it is initialized first. */
    @SuppressWarnings("ClassInitializationDeadlock")
    Operand NULL = of(null);

    record Constant(@Override @Nullable ByteView constant) implements Operand {
        @Override
        public @Nullable ByteView getValue(InitialRows rows) {
            return constant;
        }

        @Override
        public void write(ByteWriter writer) {
            Tag.CONSTANT.writeTo(writer).writeNullableView(constant);
        }
    }

    /** An operand that reads one column of one row. */
    sealed interface OfColumn extends Operand permits ColumnReference, CellTime {
        int rowIndex();

        int columnId();

        /** The value in {@code row}, which is a state of the row at {@link #rowIndex}. */
        @Nullable
        ByteView getValue(StoredRow row, InitialRows rows);

        @Override
        default @Nullable ByteView getValue(InitialRows rows) {
            return getValue(rows.getRow(rowIndex()), rows);
        }
    }

    static Operand of(byte @Nullable [] constant) {
        return new Constant(ByteView.ofNullable(constant));
    }

    @Nullable
    ByteView getValue(InitialRows rows);

    /** The {@link ElementCells} of {@link #getValue}, which has {@code type}. */
    default List<Cell> getCells(DataType type, InitialRows rows) {
        return ElementCells.splitValue(type, getValue(rows), rows.getSteps());
    }

    /** Null unless this is a {@link Constant}. */
    default @Nullable ByteView constant() {
        return null;
    }

    default @Nullable ColumnReference reference() {
        return this instanceof ColumnReference reference ? reference : null;
    }

    /** Whether a program with this operand needs a {@link ProgramLogic}. */
    default boolean isComputed() {
        return !(this instanceof Constant || this instanceof ColumnReference);
    }

    void write(ByteWriter writer);

    static void writeAll(List<Operand> operands, ByteWriter writer) {
        writer.writeList(operands, (output, operand) -> operand.write(output));
    }

    static Operand read(ByteReader reader) {
        return switch (Tag.TAGS[reader.readByte()]) {
            case CONSTANT -> new Constant(reader.readNullableView());
            case COLUMN_REFERENCE -> ColumnReference.read(reader);
            case FUNCTION_CALL -> new FunctionCall(ScalarFunction.read(reader), reader.readList(Operand::read));
            case ELEMENT_LOOKUP -> new ElementLookup(TypeCodec.read(reader), read(reader), read(reader));
            case CONNECTIVE -> Connective.read(reader);
            case CURRENT_VALUE -> new CurrentValue((OfColumn) read(reader), reader.readVarint());
            case CELL_TIME -> new CellTime(reader.readVarint(), reader.readVarint(), reader.readBoolean());
            case KEY_REFERENCE -> KeyReference.read(reader);
            case VALUE_TEST -> ValueTest.read(reader);
        };
    }
}
