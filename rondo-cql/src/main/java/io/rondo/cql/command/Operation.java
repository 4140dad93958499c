package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A change to one column of a row.
 *
 * @param key for {@link Kind#SET_ELEMENT}, which of the column's {@link Elements} to set
 */
public record Operation(Kind kind, int columnId, DataType type, byte @Nullable [] key, Operand operand) {
    static final String NULL_OPERAND_ERROR = "Arithmetic on a null value; nothing was applied";

    private static final Kind[] KINDS = Kind.values();
    private static final byte[] NO_BYTES = new byte[0];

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

    /** @throws CqlException if the operation is undefined for the contents of {@code row} */
    void applyTo(StoredRow row, List<StoredRow> initialRows, long writeMicros, int ttlSeconds) {
        ByteView input = operand.getValue(initialRows);
        if (type instanceof NativeType || !type.isMultiCell()) {
            ByteView newValue = kind == Kind.SET ? input : calculate(row.findValue(columnId, type), input);
            int cellTtlSeconds = columnId == Cell.EXACT_CLUSTERING ? 0 : ttlSeconds;
            row.setCell(
                    columnId,
                    newValue == null ? null : row.createCell(columnId, null, newValue, writeMicros, cellTtlSeconds));
            return;
        }
        byte[] value = ByteView.toNullableArray(input);
        List<Cell> cells = row.getCells(columnId);
        CellFactory factory = (cellKey, cellValue) ->
                row.createCell(columnId, cellKey, ByteView.of(cellValue), writeMicros, ttlSeconds);
        if (kind == Kind.SET) {
            cells.clear();
        }
        if (type instanceof ListType list) {
            applyToList(list, cells, value, factory);
        } else {
            applyToKeyedCells(cells, value, factory);
        }
    }

    void write(ByteWriter writer) {
        writer.writeByte(kind.ordinal()).writeVarint(columnId - Cell.EXACT_CLUSTERING);
        TypeCodec.write(type, writer);
        if (kind == Kind.SET_ELEMENT) {
            writer.writeBytes(requireNonNull(key));
        }
        operand.write(writer);
    }

    static Operation read(ByteReader reader) {
        Kind kind = KINDS[reader.readByte()];
        return new Operation(
                kind,
                reader.readVarint() + Cell.EXACT_CLUSTERING,
                TypeCodec.read(reader),
                kind == Kind.SET_ELEMENT ? reader.readBytes() : null,
                Operand.read(reader));
    }

    private interface CellFactory {
        Cell create(byte @Nullable [] key, byte[] value);
    }

    private ByteView calculate(@Nullable ByteView current, @Nullable ByteView value) {
        boolean isCounter = type == NativeType.COUNTER;
        byte[] left = current == null && isCounter ? Values.ofLong(0) : ByteView.toNullableArray(current);
        if (left == null || value == null) {
            throw invalid(NULL_OPERAND_ERROR);
        }
        return ByteView.of(Numbers.apply((NativeType) type, left, kind.operator, value.toArray(), !isCounter));
    }

    private void applyToList(ListType list, List<Cell> cells, byte @Nullable [] value, CellFactory factory) {
        if (kind == Kind.SET_ELEMENT) {
            long index = Values.toLong(requireNonNull(key));
            if (index < 0 || index >= cells.size()) {
                throw invalid("List index %d out of bound, list has size %d".formatted(index, cells.size()));
            }
            cells.remove((int) index);
            if (value != null) {
                cells.add((int) index, factory.create(null, value));
            }
            return;
        }
        List<byte[]> elements = value == null ? List.of() : list.unpack(value);
        if (kind == Kind.SUBTRACT) {
            Set<byte[]> removed = new TreeSet<>(list.element()::compare);
            removed.addAll(elements);
            cells.removeIf(cell -> removed.contains(cell.getValue().toArray()));
        } else {
            cells.addAll(
                    kind == Kind.PREPEND ? 0 : cells.size(),
                    elements.stream()
                            .map(element -> factory.create(null, element))
                            .toList());
            checkSize(cells);
        }
    }

    /** Updates a set, a map or a user-defined type. */
    private void applyToKeyedCells(List<Cell> cells, byte @Nullable [] value, CellFactory factory) {
        if (kind == Kind.SET_ELEMENT) {
            putCell(cells, requireNonNull(key), value, factory);
        } else if (value == null) {
            return;
        } else if (type instanceof StructType struct) {
            List<byte @Nullable []> fields = struct.unpack(value);
            for (int index = 0; index < fields.size(); index++) {
                putCell(cells, Values.ofInt(index), fields.get(index), factory);
            }
        } else if (type instanceof MapType map && kind != Kind.SUBTRACT) {
            List<byte[]> elements = map.unpack(value);
            for (int index = 0; index < elements.size(); index += 2) {
                putCell(cells, elements.get(index), elements.get(index + 1), factory);
            }
        } else {
            for (byte[] member : new SetType(Elements.getKeyType(type), true).unpack(value)) {
                putCell(cells, member, kind == Kind.SUBTRACT ? null : NO_BYTES, factory);
            }
        }
    }

    private void putCell(List<Cell> cells, byte[] cellKey, byte @Nullable [] value, CellFactory factory) {
        Cell cell = factory.create(cellKey, value == null ? NO_BYTES : value);
        DataType keyType = Elements.getKeyType(type);
        int index = Collections.binarySearch(
                cells,
                cell,
                (first, second) -> keyType.compare(requireNonNull(first.getKey()), requireNonNull(second.getKey())));
        if (index >= 0) {
            cells.remove(index);
        }
        if (value != null) {
            cells.add(index >= 0 ? index : -index - 1, cell);
            checkSize(cells);
        }
    }

    private static void checkSize(List<Cell> cells) {
        Limits.check("number of elements in a collection", cells.size(), Limits.MAX_COLLECTION_ELEMENTS);
    }
}
