package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Cell;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A change to one column of a row.
 *
 * @param key for {@link Kind#SET_ELEMENT}, which of the column's {@link Elements} to set
 * @param computedKey replaces {@code key} if that depends on stored values
 */
public record Operation(
        Kind kind,
        int columnId,
        DataType type,
        byte @Nullable [] key,
        Operand operand,
        @Nullable Operand computedKey) {
    static final String NULL_OPERAND_ERROR = "Arithmetic on a null value; nothing was applied";

    private static final Kind[] KINDS = Kind.values();
    private static final int HAS_COMPUTED_KEY = 0x40;

    public Operation(Kind kind, int columnId, DataType type, byte @Nullable [] key, Operand operand) {
        this(kind, columnId, type, key, operand, null);
    }

    /** Encoded by ordinal. With a null operand, the first two delete. */
    public enum Kind {
        SET(' '),
        SET_ELEMENT(' '),
        PREPEND(' '),
        /** Also appends to a list, and adds to a set or map. */
        ADD('+'),
        /** Also removes elements from a list or set, and keys from a map. */
        SUBTRACT('-'),
        MULTIPLY('*'),
        DIVIDE('/'),
        REMAINDER('%');

        private final char operator;

        Kind(char operator) {
            this.operator = operator;
        }

        char getOperator() {
            return operator;
        }

        public static Kind ofOperator(char operator) {
            return Arrays.stream(values())
                    .filter(kind -> kind.operator == operator)
                    .findFirst()
                    .orElseThrow();
        }
    }

    /** Sets a single-cell column or pseudo-column. */
    public static Operation ofCell(int columnId, byte[] value) {
        return new Operation(Kind.SET, columnId, NativeType.BLOB, null, Operand.of(value));
    }

    /** Whether some stored values make this operation end in an error. A stored collection is within the limit on elements. */
    boolean canFail() {
        ColumnReference source = operand.reference();
        boolean copiesCells =
                source != null && source.key() == null && source.columnType().isMultiCell();
        return kind != Kind.SET || (type.isMultiCell() && !copiesCells);
    }

    /** Whether this operation can only remove cells or elements. */
    boolean isDeletion() {
        return operand.equals(Operand.NULL) || (kind == Kind.SUBTRACT && type.isMultiCell());
    }

    void write(ByteWriter writer) {
        writer.writeByte(kind.ordinal() | (computedKey == null ? 0 : HAS_COMPUTED_KEY))
                .writeVarint(columnId - Cell.EXACT_CLUSTERING);
        TypeCodec.write(type, writer);
        if (computedKey != null) {
            computedKey.write(writer);
        } else if (kind == Kind.SET_ELEMENT) {
            writer.writeBytes(requireNonNull(key));
        }
        operand.write(writer);
    }

    static Operation read(ByteReader reader) {
        int code = reader.readByte();
        Kind kind = KINDS[code & ~HAS_COMPUTED_KEY];
        int columnId = reader.readVarint() + Cell.EXACT_CLUSTERING;
        DataType type = TypeCodec.read(reader);
        Operand computedKey = (code & HAS_COMPUTED_KEY) == 0 ? null : Operand.read(reader);
        byte[] key = kind == Kind.SET_ELEMENT && computedKey == null ? reader.readBytes() : null;
        return new Operation(kind, columnId, type, key, Operand.read(reader), computedKey);
    }
}
