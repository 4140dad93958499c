package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.RowSchedule.Action;
import io.rondo.cql.command.RowSchedule.Change;
import io.rondo.cql.command.RowSchedule.Condition;
import io.rondo.cql.command.RowSchedule.RowActions;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link RowSchedule}, and holds its writes back from the workspace until none of its actions can fail. Only one column is
 * decoded at a time. Once the command is certain to write nothing, rows are no longer encoded, and only those actions run that
 * could be the first failure of a sequential run.
 */
final class StagedWrites {
    private static final Comparator<Action> COLUMN_ORDER = Comparator.comparingInt(Action::getColumnId);
    private static final int ACTION_STEPS = 8;

    private final InitialRows rows;
    private final ColumnEditor column;
    private final StoredRow emptyRow = new StoredRow();
    private final RowEncoder encoder = new RowEncoder();
    private final List<Write> writes = new ArrayList<>();
    private long timestampMicros;
    private long writtenBytes;
    private @Nullable CqlException sizeError;

    /** The lowest {@link Action#order} that has failed, with either {@link #failedCheck} or {@link #operationError}. */
    private int failedOrder = Integer.MAX_VALUE;

    private @Nullable Check failedCheck;
    private @Nullable CqlException operationError;

    StagedWrites(InitialRows rows) {
        this.rows = rows;
        column = new ColumnEditor(rows);
    }

    void runSchedule(RowSchedule schedule, long commitMicros) {
        timestampMicros = commitMicros;
        for (int index = 0; index < schedule.getDiscardedRows().size(); index++) {
            runRow(schedule.getDiscardedRows().get(index), false);
        }
        for (int index = 0; index < schedule.getDeletedIntervals().size(); index++) {
            writes.add(schedule.getDeletedIntervals().get(index));
        }
        for (Map.Entry<byte[], RowActions> entry : schedule.getWrittenRows().entrySet()) {
            encoder.clear();
            runRow(entry.getValue(), true);
            if (canSucceed()) {
                stageRow(entry.getKey());
            }
        }
    }

    /** The check that failed before any operation did, or null. */
    @Nullable
    Check getFailedCheck() {
        return failedCheck;
    }

    /** Throws the error of the first operation that failed, if its {@link Action#order} is below {@code endOrder}. */
    void checkOperations(int endOrder) {
        if (operationError != null && failedOrder < endOrder) {
            throw operationError;
        }
    }

    /** The writes of a schedule whose checks hold. Throws if an operation failed or the rows exceed the size limit. */
    List<Write> getWrites() {
        checkOperations(Integer.MAX_VALUE);
        if (sizeError != null) {
            throw sizeError;
        }
        return writes;
    }

    void clear() {
        column.clear();
        encoder.clear();
        writes.clear();
        writtenBytes = 0;
        sizeError = null;
        setFailure(Integer.MAX_VALUE, null, null);
    }

    private boolean canSucceed() {
        return sizeError == null && failedOrder == Integer.MAX_VALUE;
    }

    private boolean needsCells() {
        return canSucceed() && !encoder.isOversized();
    }

    private void stageRow(byte[] key) {
        if (!encoder.isLive()) {
            writes.add(new Write.Delete(key));
            return;
        }
        try {
            writtenBytes += encoder.computeLength();
            Limits.check("size in bytes of the written rows", writtenBytes, Limits.MAX_REQUEST_BYTES);
            writes.add(new Write.Put(key, encoder.toArray()));
        } catch (CqlException e) {
            sizeError = e;
        }
    }

    /** Runs the actions of {@code row} column by column, and with {@code isWritten} passes its new cells to {@link #encoder}. */
    private void runRow(RowActions row, boolean isWritten) {
        List<Action> actions = row.actions();
        if (!(isWritten && needsCells()) && !canFail(actions, 0, actions.size())) {
            return;
        }
        actions.sort(COLUMN_ORDER);
        StoredRow initialRow =
                row.initialRowIndex() == RowSchedule.NO_ROW ? emptyRow : rows.getRow(row.initialRowIndex());
        int cellIndex = 0;
        int startIndex = 0;
        while (startIndex < actions.size()) {
            int endIndex = findColumnEnd(actions, startIndex);
            Action first = actions.get(startIndex);
            int firstCellIndex = initialRow.findFirstIndex(first.getColumnId(), cellIndex);
            boolean isEncoded = isWritten && needsCells();
            if (isEncoded) {
                copyCells(initialRow, cellIndex, firstCellIndex);
            }
            cellIndex = initialRow.findFirstIndex(first.getColumnId() + 1, firstCellIndex);
            if (isEncoded || canFail(actions, startIndex, endIndex)) {
                boolean isReplaced =
                        first instanceof Change change && change.operation().kind() == Operation.Kind.SET;
                column.load(initialRow, isReplaced ? cellIndex : firstCellIndex, cellIndex);
                runColumn(actions, startIndex, endIndex);
            }
            if (isEncoded) {
                column.writeTo(encoder);
            }
            startIndex = endIndex;
        }
        if (isWritten && needsCells()) {
            copyCells(initialRow, cellIndex, initialRow.getCellCount());
        }
    }

    private void copyCells(StoredRow initialRow, int startIndex, int endIndex) {
        rows.getSteps().addSteps(2L * (endIndex - startIndex));
        encoder.addCells(initialRow, startIndex, endIndex);
    }

    private void runColumn(List<Action> actions, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex && actions.get(index).order() < failedOrder; index++) {
            rows.getSteps().addSteps(ACTION_STEPS);
            switch (actions.get(index)) {
                case Change(int order, Operation operation, Mutation.Update update) -> {
                    try {
                        column.applyOperation(operation, timestampMicros, update);
                    } catch (CqlException e) {
                        setFailure(order, null, e);
                    }
                }
                case Condition(int order, Check check) -> {
                    RowEncoder subjectEncoder = new RowEncoder();
                    column.writeTo(subjectEncoder);
                    if (!check.test(StoredRow.decodeAll(subjectEncoder.toArray()), rows)) {
                        setFailure(order, check, null);
                    }
                }
            }
        }
    }

    private boolean canFail(List<Action> actions, int startIndex, int endIndex) {
        return actions.subList(startIndex, endIndex).stream()
                .anyMatch(action -> action.order() < failedOrder
                        && (!(action instanceof Change change)
                                || change.operation().canFail()));
    }

    private void setFailure(int order, @Nullable Check check, @Nullable CqlException error) {
        failedOrder = order;
        failedCheck = check;
        operationError = error;
    }

    private static int findColumnEnd(List<Action> actions, int startIndex) {
        int columnId = actions.get(startIndex).getColumnId();
        int endIndex = startIndex + 1;
        while (endIndex < actions.size() && actions.get(endIndex).getColumnId() == columnId) {
            endIndex++;
        }
        return endIndex;
    }
}
