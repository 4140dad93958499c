package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.CellList;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Treats a collection or a user-defined type, frozen or not, as the cells in which a column that is not frozen stores it. */
final class ElementCells {
    static final ByteView EMPTY_VALUE = new ByteView();

    private ElementCells() {}

    /** The cells of the serialized {@code value}. Only their keys and values are meaningful. */
    static List<Cell> splitValue(DataType type, @Nullable ByteView value, StepCounter steps) {
        if (value == null) {
            return List.of();
        }
        IntArrayList offsets = new IntArrayList();
        int offset = type instanceof StructType ? 0 : Integer.BYTES;
        for (; offset < value.getLength(); offset += Integer.BYTES + Math.max(0, value.getInt(offset))) {
            offsets.add(offset);
        }
        steps.addSteps(offsets.size());
        if (type instanceof StructType) {
            return IntStream.range(0, offsets.size())
                    .filter(index -> value.getInt(offsets.getInt(index)) >= 0)
                    .mapToObj(index ->
                            createCell(ByteView.of(Values.ofInt(index)), readPart(value, offsets.getInt(index))))
                    .toList();
        }
        int width = type.getSubtypes().size();
        return new CellList(offsets.size() / width, index -> {
            ByteView first = readPart(value, offsets.getInt(index * width));
            return switch (type) {
                case ListType _ -> createCell(null, first);
                case SetType _ -> createCell(first, EMPTY_VALUE);
                default -> createCell(first, readPart(value, offsets.getInt(index * width + 1)));
            };
        });
    }

    /** As {@link Elements#find}, in logarithmic time. */
    static @Nullable ByteView findElement(DataType type, List<Cell> cells, ByteView key, StepCounter steps) {
        long index =
                type instanceof ListType ? key.toLong() : searchKey(cells, 0, Elements.getKeyType(type), key, steps);
        if (index < 0 || index >= cells.size()) {
            return null;
        }
        Cell cell = cells.get((int) index);
        return type instanceof SetType ? cell.getKey() : cell.getValue();
    }

    /**
     * As {@link java.util.Collections#binarySearch}, from {@code startIndex}. A search that continues an earlier one is exponential,
     * so that those for many ascending keys take linear time together.
     */
    static int searchKey(List<Cell> cells, int startIndex, DataType keyType, ByteView key, StepCounter steps) {
        int low = startIndex;
        int high = cells.size();
        while (low < high) {
            int middle = Math.min((low + high) >>> 1, startIndex == 0 ? high : 2 * low - startIndex);
            int order = compareValues(keyType, requireNonNull(cells.get(middle).getKey()), key, steps);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return -low - 1;
    }

    static int compareValues(DataType type, ByteView first, ByteView second, StepCounter steps) {
        steps.addComparison(type, first, second);
        return type.compare(first, second);
    }

    private static ByteView readPart(ByteView value, int offset) {
        return value.createSlice(offset + Integer.BYTES, value.getInt(offset));
    }

    private static Cell createCell(@Nullable ByteView key, ByteView value) {
        return new Cell(0, key, value, 0, 0);
    }
}
