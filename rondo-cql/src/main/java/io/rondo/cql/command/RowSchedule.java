package io.rondo.cql.command;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a {@link WriteProgram}, and the checks that see their effects, grouped by row. An operand reads only
 * {@link InitialRows}, so only the order within a column affects a value.
 */
final class RowSchedule {
    /** The {@code order} of an action is its position in a sequential run of the program. */
    sealed interface Action {
        int order();

        int getColumnId();
    }

    record Change(int order, Operation operation, Mutation.Update update) implements Action {
        @Override
        public int getColumnId() {
            return operation.columnId();
        }
    }

    record Condition(int order, Check check) implements Action {
        @Override
        public int getColumnId() {
            return check.subject().columnId();
        }
    }

    /**
     * The actions on one row between two deletions of it.
     *
     * @param initialRowIndex the row that they start from, or {@link #NO_ROW} after a deletion
     */
    record RowActions(int initialRowIndex, List<Action> actions) {}

    static final int NO_ROW = -1;

    private static final RowActions DELETED_ROW = new RowActions(NO_ROW, List.of());

    private final NavigableMap<byte[], RowActions> writtenRows = new TreeMap<>(Keys.ORDER);
    private final List<RowActions> discardedRows = new ArrayList<>();
    private final List<Write.DeleteInterval> deletedIntervals = new ArrayList<>();

    /** The union of {@link #deletedIntervals}. */
    private final IntervalUnion deletedKeys = new IntervalUnion();

    /** Reused for the first row, which is the only one of most programs. */
    private final List<Action> firstActions = new ArrayList<>();

    private int mutationCount;
    private int actionCount;

    /** Adds the mutations of {@code program} before {@code endIndex} that have not been added yet. */
    void addMutations(WriteProgram program, int endIndex) {
        while (mutationCount < endIndex) {
            addMutation(program.rows(), program.mutations().get(mutationCount++));
        }
    }

    /** Adds {@code mutation}, whose row index refers to {@code targets}. */
    void addMutation(List<RowTarget> targets, Mutation mutation) {
        switch (mutation) {
            case Mutation.Update update -> {
                List<Action> actions = getActions(targets, update.rowIndex());
                for (int index = 0; index < update.operations().size(); index++) {
                    actions.add(new Change(actionCount++, update.operations().get(index), update));
                }
            }
            case Mutation.Delete delete -> addDelete(delete.start(), delete.end());
        }
    }

    /** The actions since the last deletion of the row at {@code key}, or null if no mutation has affected it. */
    @Nullable
    RowActions findRow(byte[] key) {
        RowActions row = writtenRows.get(key);
        return row == null && deletedKeys.contains(key) ? DELETED_ROW : row;
    }

    void addCheck(WriteProgram program, Check check) {
        addMutations(program, check.mutationCount());
        getActions(program.rows(), check.subject().rowIndex()).add(new Condition(actionCount++, check));
    }

    int getActionCount() {
        return actionCount;
    }

    /** By key. They are written after {@link #getDeletedIntervals}. */
    NavigableMap<byte[], RowActions> getWrittenRows() {
        return writtenRows;
    }

    /** Those that a later mutation deletes. Their actions can still fail. */
    List<RowActions> getDiscardedRows() {
        return discardedRows;
    }

    List<Write.DeleteInterval> getDeletedIntervals() {
        return deletedIntervals;
    }

    void clear() {
        firstActions.clear();
        writtenRows.clear();
        discardedRows.clear();
        deletedIntervals.clear();
        deletedKeys.clear();
        mutationCount = 0;
        actionCount = 0;
    }

    private List<Action> getActions(List<RowTarget> targets, int rowIndex) {
        byte[] key = targets.get(rowIndex).key();
        RowActions row = writtenRows.get(key);
        if (row == null) {
            row = new RowActions(
                    deletedKeys.contains(key) ? NO_ROW : rowIndex,
                    writtenRows.isEmpty() && discardedRows.isEmpty() ? firstActions : new ArrayList<>(2));
            writtenRows.put(key, row);
        }
        return row.actions();
    }

    private void addDelete(byte[] start, byte @Nullable [] end) {
        if (end == null) {
            RowActions replaced = writtenRows.put(start, new RowActions(NO_ROW, new ArrayList<>(0)));
            if (replaced != null) {
                discardedRows.add(replaced);
            }
            return;
        }
        Map<byte[], RowActions> coveredRows = writtenRows.subMap(start, end);
        discardedRows.addAll(coveredRows.values());
        coveredRows.clear();
        deletedIntervals.add(new Write.DeleteInterval(start, end));
        deletedKeys.add(start, end);
    }
}
