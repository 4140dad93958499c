package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.RowSchedule.Change;
import io.rondo.cql.command.RowSchedule.RowActions;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a program that has a {@link ProgramLogic}. It chooses the branch, and computes the keys, TTLs and values of its
 * mutations in order. The resulting {@link RowSchedule} runs like that of any other program.
 */
final class ProgramResolver {
    /** A row with only one column, after {@code actionCount} actions on that row. */
    private record ColumnState(StoredRow row, int actionCount, int byteCount) {}

    private final WriteProgram program;
    private final ProgramLogic logic;
    private final InitialRows rows;
    private final RowSchedule schedule;
    private final RowFinder finder;
    private final IdentityHashMap<RowActions, Map<Integer, ColumnState>> statesByRow = new IdentityHashMap<>(2);
    private int nextMutationIndex;

    /** The cell that the last call of {@code ttl} has read. */
    private @Nullable Cell ttlSource;

    ProgramResolver(
            WriteProgram program, ProgramLogic logic, InitialRows rows, RowSchedule schedule, Workspace workspace) {
        this.program = program;
        this.logic = logic;
        this.rows = rows;
        this.schedule = schedule;
        finder = new RowFinder(rows, workspace, program.getMaxLocatedBytes());
    }

    /** This phase may be repeated for each row that is read on demand, so those repetitions share the limit on steps. */
    long computeStepLimit() {
        int runCount = 1;
        for (RowTarget target : program.rows()) {
            runCount += target.locator() == null ? 0 : 1;
        }
        int readingDeleteCount = 0;
        for (Mutation mutation : program.mutations()) {
            readingDeleteCount += mutation instanceof Mutation.Delete delete && delete.readsRows() ? 1 : 0;
        }
        return StepCounter.MAX_STEPS / (runCount + Math.min(readingDeleteCount, Limits.MAX_LOCATED_ROWS));
    }

    /** A LET whose key depends on a missing value names no row. */
    void loadLetRows() {
        for (int index = 0; index < logic.letRowCount(); index++) {
            RowLocator locator = program.rows().get(index).locator();
            if (locator == null) {
                continue;
            }
            List<byte[]> values = null;
            try {
                values = locator.evaluateValues(rows);
            } catch (CqlException e) {
                if (!e.getMessage().equals(Operation.NULL_OPERAND_ERROR)) {
                    throw e;
                }
            }
            finder.loadRow(index, locator, values);
        }
    }

    List<byte @Nullable []> evaluateReturnedValues() {
        List<byte @Nullable []> values = new ArrayList<>(logic.returnedValues().size());
        logic.returnedValues().forEach(operand -> values.add(retainValue(rows.evaluateResult(operand))));
        return values;
    }

    @Nullable
    Check findFailedCheck() {
        for (Check check : program.checks()) {
            boolean isTrue = check.mutationCount() == 0
                    ? Connective.isTrue(check.condition().getValue(rows))
                    : check.test(
                            loadColumn(
                                    check.subject().rowIndex(), check.subject().columnId(), check.mutationCount()),
                            rows);
            if (!isTrue) {
                return check;
            }
        }
        return null;
    }

    /** Schedules the first branch whose condition is true, and returns its index, or else the number of branches. */
    int scheduleBranch() {
        for (int index = 0; index < logic.branches().size(); index++) {
            ProgramLogic.Branch branch = logic.branches().get(index);
            if (Connective.isTrue(branch.condition().getValue(rows))) {
                scheduleMutations(branch.endIndex());
                return index;
            }
            nextMutationIndex = branch.endIndex();
        }
        return logic.branches().size();
    }

    /** A row that has column {@code columnId} of the row at {@code rowIndex} as it is after {@code mutationCount} mutations. */
    StoredRow loadColumn(int rowIndex, int columnId, int mutationCount) {
        scheduleMutations(mutationCount);
        RowActions row = schedule.findRow(rows.getTarget(rowIndex).key());
        if (row == null) {
            return rows.getRow(rowIndex);
        }
        Map<Integer, ColumnState> states = statesByRow.computeIfAbsent(row, _ -> new HashMap<>());
        ColumnState state = states.get(columnId);
        if (state == null) {
            state = new ColumnState(
                    row.initialRowIndex() == RowSchedule.NO_ROW ? new StoredRow(0) : rows.getRow(rowIndex), 0, 0);
        }
        state = applyActions(state, row.actions(), columnId);
        states.put(columnId, state);
        return state.row();
    }

    /** Notes the cell of a call of {@code ttl}. Without a correction, each update that keeps a TTL would extend it. */
    void setTtlSource(Cell cell) {
        ttlSource = cell;
    }

    private ColumnState applyActions(ColumnState state, List<RowSchedule.Action> actions, int columnId) {
        rows.getSteps().addMove(8 * (actions.size() - state.actionCount()));
        ColumnEditor editor = null;
        for (RowSchedule.Action action : actions.subList(state.actionCount(), actions.size())) {
            if (action instanceof Change change && change.getColumnId() == columnId) {
                if (editor == null) {
                    editor = new ColumnEditor(rows);
                    int startIndex = state.row().findFirstIndex(columnId, 0);
                    editor.load(state.row(), startIndex, state.row().findFirstIndex(columnId + 1, startIndex));
                }
                editor.applyOperation(change.operation(), rows.getTimestampMicros(), change.update());
            }
        }
        if (editor == null) {
            return new ColumnState(state.row(), actions.size(), state.byteCount());
        }
        RowEncoder encoder = new RowEncoder();
        editor.writeTo(encoder);
        int byteCount = encoder.computeLength();
        rows.addComputedBytes((long) byteCount - state.byteCount());
        rows.getSteps().addCopy(byteCount);
        rows.clearFrozenValues();
        return new ColumnState(
                new StoredRow(0).load(encoder.toArray(), Long.MIN_VALUE, ClockGaps.NONE, new int[0]),
                actions.size(),
                byteCount);
    }

    private void scheduleMutations(int endIndex) {
        while (nextMutationIndex < endIndex) {
            switch (program.mutations().get(nextMutationIndex++)) {
                case Mutation.Update update -> scheduleStatement(update);
                case Mutation.Delete delete -> scheduleDelete(delete);
            }
        }
    }

    private void scheduleDelete(Mutation.Delete delete) {
        RowLocator locator = delete.locator();
        if (locator == null) {
            schedule.addMutation(rows.getTargets(), delete);
            return;
        }
        Span span = locator.findSpan(delete.start(), evaluateWrittenKey(locator));
        if (span != null) {
            if (delete.readsRows()) {
                finder.readDeletedRows(span);
            }
            schedule.addMutation(rows.getTargets(), new Mutation.Delete(span.start(), span.end()));
        }
    }

    /** Takes {@code first} and its continuations. It locates all their rows, then evaluates all operands, and only then schedules them. */
    private void scheduleStatement(Mutation.Update first) {
        List<Mutation.Update> updates = new ArrayList<>(2);
        updates.add(first);
        while (nextMutationIndex < program.mutations().size()
                && program.mutations().get(nextMutationIndex) instanceof Mutation.Update next
                && next.continuesStatement()) {
            updates.add(next);
            nextMutationIndex++;
        }
        List<List<Operation>> keyOperations = new ArrayList<>(updates.size());
        updates.forEach(update -> keyOperations.add(locateRow(update.rowIndex())));
        List<Mutation.Update> resolvedUpdates = new ArrayList<>(updates.size());
        for (int index = 0; index < updates.size(); index++) {
            if (!updates.get(index).operations().isEmpty()) {
                resolvedUpdates.add(resolveUpdate(updates.get(index), keyOperations.get(index)));
            }
        }
        resolvedUpdates.forEach(update -> schedule.addMutation(rows.getTargets(), update));
    }

    /** Loads the row at {@code rowIndex} if its key is computed. Returns the operations that store that key. */
    private List<Operation> locateRow(int rowIndex) {
        RowLocator locator = program.rows().get(rowIndex).locator();
        if (locator == null) {
            return List.of();
        }
        List<byte[]> values = evaluateWrittenKey(locator);
        finder.loadRow(rowIndex, locator, values);
        return locator.kind() == RowLocator.Kind.ROW_WITH_EXACT_CLUSTERING
                ? List.of(Operation.ofCell(
                        Cell.EXACT_CLUSTERING,
                        Writers.create(32)
                                .writeList(values, ByteWriter::writeBytes)
                                .toArray()))
                : List.of();
    }

    private Mutation.Update resolveUpdate(Mutation.Update update, List<Operation> keyOperations) {
        List<Operation> operations = new ArrayList<>(update.operations().size() + 1);
        operations.addAll(keyOperations);
        AssignedElements assignedElements = new AssignedElements(rows);
        for (Operation operation : update.operations()) {
            if (update.hasRulesOfRelease08()) {
                assignedElements.addLiterals(operation);
            }
            operations.add(resolveOperation(operation, assignedElements));
        }
        Operand computedTtl = update.computedTtl();
        if (computedTtl == null) {
            return new Mutation.Update(update.rowIndex(), update.ttlSeconds(), operations);
        }
        ttlSource = null;
        ByteView ttl = computedTtl.getValue(rows);
        int ttlSeconds = ttl == null ? 0 : Limits.checkTtl(ttl.toLong());
        long excessMicros = ttlSeconds == 0 || ttlSource == null
                ? 0
                : CellTime.computeExcessMicros(ttlSource, update.hasRulesOfRelease08(), rows);
        return new Mutation.Update(
                update.rowIndex(), ttlSeconds, operations, null, update.hasRulesOfRelease08(), false, excessMicros);
    }

    private Operation resolveOperation(Operation operation, AssignedElements assignedElements) {
        DataType type = operation.type();
        Operand operand = operation.operand();
        Operand computedKey = operation.computedKey();
        byte[] key = computedKey == null ? operation.key() : evaluateAndRetain(computedKey);
        if (operation.kind() == Operation.Kind.SET_ELEMENT) {
            if (key == null) {
                throw invalid("The computed index or key of an element is null; nothing was applied");
            }
            assignedElements.addElement(operation.columnId(), type, key, operand);
        }
        if (operand.isComputed()) {
            byte[] value = evaluateAndRetain(operand);
            if (value != null) {
                Limits.checkValueSize(key == null ? type : Elements.getValueType(type, key), value);
            }
            operand = Operand.of(value);
        }
        return new Operation(operation.kind(), operation.columnId(), type, key, operand);
    }

    private List<byte[]> evaluateWrittenKey(RowLocator locator) {
        List<byte[]> values = locator.evaluateValues(rows);
        if (values == null) {
            throw invalid("A computed value of a clustering column is null; nothing was applied");
        }
        return values;
    }

    private byte @Nullable [] evaluateAndRetain(Operand operand) {
        return retainValue(operand.getValue(rows));
    }

    private byte @Nullable [] retainValue(@Nullable ByteView value) {
        if (value == null) {
            return null;
        }
        rows.addComputedBytes(value.getLength());
        rows.getSteps().addCopy(value.getLength());
        return value.toArray();
    }
}
