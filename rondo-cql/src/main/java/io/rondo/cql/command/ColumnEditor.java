package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rondo.cql.command.Operation.Kind;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies {@link Operation}s to the cells of one column at a time. The cells are views of the command and of stored rows. */
final class ColumnEditor {
    private final InitialRows rows;
    private final StepCounter steps;
    private final List<Cell> cells = new ArrayList<>();
    private int columnId;
    private long writeMicros;
    private long ttlMicros;

    ColumnEditor(InitialRows rows) {
        this.rows = rows;
        steps = rows.getSteps();
    }

    /** Starts a column with the cells of {@code row} from {@code startIndex} to {@code endIndex}. */
    void load(StoredRow row, int startIndex, int endIndex) {
        cells.clear();
        steps.addSteps(endIndex - startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            cells.add(row.getCell(index));
        }
    }

    void writeTo(RowEncoder encoder) {
        steps.addSteps(cells.size());
        for (int index = 0; index < cells.size(); index++) {
            encoder.addCell(cells.get(index));
        }
    }

    void clear() {
        cells.clear();
    }

    /** @throws io.rondo.cql.CqlException if {@code operation} is undefined for the current cells */
    void applyOperation(Operation operation, long timestampMicros, Mutation.Update update) {
        columnId = operation.columnId();
        long ageMicros = update.hasRulesOfRelease08() ? 0 : update.ttlExcessMicros();
        writeMicros = Timestamp.toClusterMicros(timestampMicros) - ageMicros;
        int ttlSeconds = columnId == Cell.EXACT_CLUSTERING
                ? 0
                : rows.getClockGaps().computeStoredTtlSeconds(update.ttlSeconds(), timestampMicros);
        ttlMicros =
                ttlSeconds == 0 ? 0 : Math.max(1, SECONDS.toMicros(ttlSeconds) + ageMicros - update.ttlExcessMicros());
        DataType type = operation.type();
        Kind kind = operation.kind();
        Operand operand = operation.operand();
        if (kind == Kind.SET) {
            cells.clear();
        }
        if (!type.isMultiCell()) {
            ByteView value = kind == Kind.SET
                    ? operand.getValue(rows)
                    : calculateValue((NativeType) type, kind, operand.getValue(rows));
            cells.clear();
            if (value != null) {
                cells.add(createCell(null, value));
            }
        } else if (kind == Kind.SET_ELEMENT) {
            setElement(type, ByteView.of(requireNonNull(operation.key())), operand.getValue(rows));
        } else if (type instanceof ListType list) {
            updateList(list, kind, operand.getCells(type, rows));
        } else {
            DataType keyType = Elements.getKeyType(type);
            boolean isRemoval = kind == Kind.SUBTRACT;
            mergeElements(keyType, operand.getCells(isRemoval ? new SetType(keyType, true) : type, rows), isRemoval);
        }
    }

    private ByteView calculateValue(NativeType type, Kind kind, @Nullable ByteView right) {
        boolean isCounter = type == NativeType.COUNTER;
        if (right == null || (cells.isEmpty() && !isCounter)) {
            throw invalid(Operation.NULL_OPERAND_ERROR);
        }
        ByteView left = cells.isEmpty()
                ? ByteView.of(Values.ofLong(0))
                : cells.getFirst().getValue();
        steps.addArithmetic(type, left, right);
        return ByteView.of(Numbers.apply(type, left.toArray(), kind.getOperator(), right.toArray(), !isCounter));
    }

    private void setElement(DataType type, ByteView key, @Nullable ByteView value) {
        if (type instanceof ListType) {
            long index = key.toLong();
            if (index < 0 || index >= cells.size()) {
                throw invalid("List index %d out of bound, list has size %d".formatted(index, cells.size()));
            }
            replaceCells((int) index, (int) index + 1, value == null ? List.of() : List.of(createCell(null, value)));
        } else {
            Cell element = createCell(key, value == null ? ElementCells.EMPTY_VALUE : value);
            mergeElements(Elements.getKeyType(type), List.of(element), value == null);
        }
    }

    private void updateList(ListType type, Kind kind, List<Cell> elements) {
        if (kind == Kind.SUBTRACT) {
            Set<ByteView> values =
                    new TreeSet<>((first, second) -> ElementCells.compareValues(type.element(), first, second, steps));
            elements.forEach(element -> values.add(canonicalizeNan(type.element(), element.getValue())));
            steps.addSteps(cells.size());
            cells.removeIf(cell -> values.contains(canonicalizeNan(type.element(), cell.getValue())));
            return;
        }
        checkElementCount(cells.size() + elements.size());
        List<Cell> addedCells = new ArrayList<>(elements.size());
        elements.forEach(element -> addedCells.add(createCell(null, element.getValue())));
        int index = kind == Kind.PREPEND ? 0 : cells.size();
        replaceCells(index, index, addedCells);
    }

    private ByteView canonicalizeNan(DataType type, ByteView value) {
        if (!rows.isNanGreatest() || !NanValues.mayContainNan(type)) {
            return value;
        }
        steps.addComparison(type, value, value);
        return ByteView.of(NanValues.canonicalizeNan(type, value.toArray()));
    }

    /** Puts or removes {@code elements} in one pass. Their keys ascend, as in every set, map and user-defined type. */
    private void mergeElements(DataType keyType, List<Cell> elements, boolean isRemoval) {
        if (elements.isEmpty()) {
            return;
        }
        steps.addSteps(elements.size());
        List<Cell> mergedCells = new ArrayList<>();
        int startIndex = -1;
        int endIndex = 0;
        for (Cell element : elements) {
            int position = ElementCells.searchKey(cells, endIndex, keyType, requireNonNull(element.getKey()), steps);
            int index = position >= 0 ? position : -position - 1;
            if (startIndex < 0) {
                startIndex = index;
            } else if (index > endIndex) {
                mergedCells.addAll(cells.subList(endIndex, index));
            }
            endIndex = position >= 0 ? index + 1 : index;
            if (!isRemoval) {
                mergedCells.add(createCell(element.getKey(), element.getValue()));
                checkElementCount(cells.size() - (endIndex - startIndex) + mergedCells.size());
            }
        }
        replaceCells(startIndex, endIndex, mergedCells);
    }

    private void replaceCells(int startIndex, int endIndex, List<Cell> newCells) {
        if (endIndex - startIndex == 1 && newCells.size() == 1) {
            cells.set(startIndex, newCells.getFirst());
        } else if (startIndex < endIndex || !newCells.isEmpty()) {
            steps.addMove(cells.size() - startIndex + 4 * newCells.size());
            cells.subList(startIndex, endIndex).clear();
            cells.addAll(startIndex, newCells);
        }
    }

    private Cell createCell(@Nullable ByteView key, ByteView value) {
        steps.addSteps(1);
        return Cell.ofTtlMicros(columnId, key, value, writeMicros, ttlMicros);
    }

    private static void checkElementCount(int elementCount) {
        Limits.check("number of elements in a collection", elementCount, Limits.MAX_COLLECTION_ELEMENTS);
    }
}
