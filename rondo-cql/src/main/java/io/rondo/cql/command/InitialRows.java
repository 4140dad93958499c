package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.priority.Costs;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of one {@link WriteProgram} before its mutations. Each distinct row is loaded once, at its first use. */
final class InitialRows {
    /** A frozen collection or user-defined type: a column of {@code row}, or its element at {@code key}. */
    private record FrozenValue(
            StoredRow row, int columnId, @Nullable ByteBuffer key) {}

    private static final Comparator<RowTarget> TARGET_ORDER = (first, second) -> {
        int order = Keys.ORDER.compare(first.key(), second.key());
        return order != 0 ? order : Arrays.compare(first.droppedColumnIds(), second.droppedColumnIds());
    };

    /** Further rows keep no decoded cells. */
    private static final int MAX_POOLED_ROWS = 128;

    private static final int MAX_COMPUTED_BYTES = 2 * Limits.MAX_REQUEST_BYTES;
    private static final int MAX_CACHED_VALUES = 1024;
    private static final int MAX_CACHED_ELEMENTS = 1 << 21;

    private final StepCounter steps = new StepCounter();
    private final List<StoredRow> rowPool = new ArrayList<>();
    private final List<byte @Nullable []> encodedRows = new ArrayList<>();
    private final List<@Nullable StoredRow> rows = new ArrayList<>();
    private final Map<RowTarget, StoredRow> rowsByTarget = new TreeMap<>(TARGET_ORDER);
    private final Map<FrozenValue, List<Cell>> cellsByFrozenValue = new HashMap<>();
    private List<RowTarget> targets = List.of();
    private long timestampMicros;
    private ClockGaps clockGaps = ClockGaps.NONE;
    private long storedRowNanos;
    private long loadStepCount;
    private int loadedRowCount;
    private int cachedElementCount;
    private boolean isNanGreatest;
    private boolean isEvaluatingResult;
    private long computedBytes;
    private @Nullable ProgramResolver resolver;

    void open(List<RowTarget> newTargets, Workspace workspace, long newTimestampMicros) {
        targets = newTargets;
        timestampMicros = newTimestampMicros;
        clockGaps = workspace.getClockGaps();
        for (int index = 0; index < targets.size(); index++) {
            RowTarget target = targets.get(index);
            byte[] encoded = target.locator() == null ? workspace.get(target.key()) : null;
            if (encoded != null) {
                StoredRow.checkFormat(encoded);
            }
            encodedRows.add(encoded);
            rows.add(null);
        }
    }

    /** False for the commands of releases before 0.6.0, whose conditions compare a NaN by its bits. */
    boolean isNanGreatest() {
        return isNanGreatest;
    }

    void setNanGreatest(boolean isGreatest) {
        isNanGreatest = isGreatest;
    }

    void setResolver(ProgramResolver newResolver) {
        resolver = newResolver;
        targets = new ArrayList<>(targets);
    }

    ProgramResolver getResolver() {
        return requireNonNull(resolver);
    }

    /** Supplies the row that the locator of the target at {@code rowIndex} selects. */
    void setLocatedRow(int rowIndex, byte[] key, byte @Nullable [] encoded) {
        targets.set(rowIndex, targets.get(rowIndex).withLocatedKey(key));
        encodedRows.set(rowIndex, encoded);
    }

    /** Shows the rows after {@code writes}, which delete no interval, in place of the initial ones. */
    void advanceTo(List<Write> writes) {
        Map<byte[], Write> writesByKey = new TreeMap<>(Keys.ORDER);
        writes.forEach(write -> writesByKey.put(write.key(), write));
        for (int index = 0; index < targets.size(); index++) {
            Write write = writesByKey.get(targets.get(index).key());
            if (write != null) {
                encodedRows.set(index, write instanceof Write.Put put ? put.value() : null);
                rows.set(index, null);
            }
        }
        rowsByTarget.clear();
    }

    /** Those of the program, with the keys that have been located. */
    List<RowTarget> getTargets() {
        return targets;
    }

    RowTarget getTarget(int rowIndex) {
        return targets.get(rowIndex);
    }

    long getTimestampMicros() {
        return timestampMicros;
    }

    ClockGaps getClockGaps() {
        return clockGaps;
    }

    /** Evaluates an {@code operand} of the result. As in a SELECT, arithmetic on null gives null there, because it is never stored. */
    @Nullable
    ByteView evaluateResult(Operand operand) {
        isEvaluatingResult = true;
        try {
            return operand.getValue(this);
        } finally {
            isEvaluatingResult = false;
        }
    }

    boolean isEvaluatingResult() {
        return isEvaluatingResult;
    }

    long getComputedBytes() {
        return computedBytes;
    }

    /** Counts values that the evaluation holds, or with a negative {@code byteCount} releases them. */
    void addComputedBytes(long byteCount) {
        computedBytes += byteCount;
        Limits.check("size in bytes of the values that the request computes", computedBytes, MAX_COMPUTED_BYTES);
    }

    StepCounter getSteps() {
        return steps;
    }

    /** The {@link Costs} of the rows that have been loaded. */
    long getStoredRowNanos() {
        return storedRowNanos;
    }

    /** The steps of loading rows. They are not in {@link #getSteps}, because the limit on the input bounds them. */
    long getLoadStepCount() {
        return loadStepCount;
    }

    StoredRow getRow(int rowIndex) {
        StoredRow row = rows.get(rowIndex);
        if (row == null) {
            row = rowsByTarget.get(targets.get(rowIndex));
            row = row == null ? loadRow(targets.get(rowIndex), encodedRows.get(rowIndex)) : row;
            rows.set(rowIndex, row);
        }
        return row;
    }

    /** The {@link ElementCells} of the frozen value of {@code reference} in {@code row}, cached for further conditions on it. */
    List<Cell> splitFrozenValue(StoredRow row, ColumnReference reference) {
        byte[] key = reference.key();
        FrozenValue value = new FrozenValue(row, reference.columnId(), key == null ? null : ByteBuffer.wrap(key));
        List<Cell> cells = cellsByFrozenValue.get(value);
        if (cells == null) {
            if (cachedElementCount > MAX_CACHED_ELEMENTS || cellsByFrozenValue.size() == MAX_CACHED_VALUES) {
                clearFrozenValues();
            }
            cells = ElementCells.splitValue(reference.getValueType(), reference.getValue(row, this), steps);
            cellsByFrozenValue.put(value, cells);
            cachedElementCount += cells.size();
        }
        return cells;
    }

    void clear() {
        for (int index = Math.min(loadedRowCount, MAX_POOLED_ROWS) - 1; index >= 0; index--) {
            rowPool.get(index).clear();
        }
        loadedRowCount = 0;
        computedBytes = 0;
        resolver = null;
        targets = List.of();
        encodedRows.clear();
        rows.clear();
        rowsByTarget.clear();
        clearFrozenValues();
        storedRowNanos = 0;
        loadStepCount = 0;
    }

    private StoredRow loadRow(RowTarget target, byte @Nullable [] encoded) {
        int poolIndex = loadedRowCount++;
        if (poolIndex == rowPool.size() && poolIndex < MAX_POOLED_ROWS) {
            rowPool.add(new StoredRow());
        }
        StoredRow row = poolIndex < MAX_POOLED_ROWS ? rowPool.get(poolIndex) : new StoredRow(0);
        row.load(encoded, timestampMicros, clockGaps, target.droppedColumnIds());
        if (targets.size() > 1) {
            rowsByTarget.put(target, row);
        }
        storedRowNanos += encoded == null ? 0 : Costs.estimateRewrite(row.getCellCount(), encoded.length);
        if (resolver == null) {
            loadStepCount += row.getStoredCellCount();
        } else {
            // An evaluation that reads on demand may be repeated, so the limit on its input does not bound its loads.
            steps.addSteps(row.getStoredCellCount());
        }
        return row;
    }

    void clearFrozenValues() {
        cellsByFrozenValue.clear();
        cachedElementCount = 0;
    }
}
