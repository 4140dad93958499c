package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ThreadCache;
import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link WriteProgram}s. Each thread reuses one instance, so a run allocates little but the rows that it writes. */
final class ProgramEvaluator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProgramEvaluator.class);
    private static final ThreadCache<ProgramEvaluator> CACHE = new ThreadCache<>(ProgramEvaluator::new);

    private final InitialRows initialRows = new InitialRows();
    private final RowSchedule schedule = new RowSchedule();
    private final StagedWrites staged = new StagedWrites(initialRows);
    private final RowEncoder encoder = new RowEncoder();
    private final RowView writtenRow = new RowView();

    /** Set only by an evaluation that succeeds. */
    private List<Write> writes = List.of();

    private List<byte @Nullable []> returnedValues = List.of();

    private ProgramEvaluator() {}

    /**
     * Returns an encoded {@link CommandResult}. On an error, nothing has been written.
     *
     * @param isBounded whether the command is a {@link Commands#BOUNDED_WRITE}
     */
    static byte[] run(
            WriteProgram program,
            @Nullable RequestId requestId,
            Workspace workspace,
            long timestampMicros,
            boolean isBounded,
            @Nullable ResultCallback callback) {
        ProgramEvaluator evaluator = CACHE.take();
        InitialRows rows = evaluator.initialRows;
        rows.setNanGreatest(isBounded);
        rows.getSteps().reset(isBounded ? StepCounter.MAX_STEPS : Long.MAX_VALUE);
        byte[] result = evaluator.evaluateOrEncodeError(program, workspace, timestampMicros);
        FeedTables feedTables = program.findFeedTables();
        if (feedTables != null) {
            feedTables.publishChanges(evaluator.writes, requestId, program.logic() != null, workspace);
        }
        for (int index = 0; index < evaluator.writes.size(); index++) {
            workspace.write(evaluator.writes.get(index));
        }
        if (isBounded) {
            workspace.addSteps(rows.getSteps().getStepCount() + rows.getLoadStepCount());
        }
        if (callback != null) {
            callback.setStoredRowNanos(rows.getStoredRowNanos());
        }
        evaluator.clear();
        CACHE.release(evaluator);
        return CommandResult.addContext(result, program.resultContext());
    }

    private byte[] evaluateOrEncodeError(WriteProgram program, Workspace workspace, long timestampMicros) {
        try {
            return evaluate(program, workspace, timestampMicros);
        } catch (CqlException e) {
            return CommandResult.encodeError(e);
        } catch (StepCounter.LimitExceededException e) {
            return CommandResult.encodeError(invalid(requireNonNull(e.getMessage())));
        } catch (RuntimeException e) {
            // Every replica would throw this, also after a restart. Its text may differ between them.
            LOGGER.error("The evaluation of a write failed", e);
            return CommandResult.encodeError(
                    invalid("The request cannot be evaluated on the stored values; nothing was applied"));
        }
    }

    private byte[] evaluate(WriteProgram program, Workspace workspace, long timestampMicros) {
        initialRows.open(program.rows(), workspace, timestampMicros);
        ProgramLogic logic = program.logic();
        if (logic != null) {
            return evaluateLogic(program, logic, workspace, timestampMicros);
        }
        Check failedCheck = scheduleChecks(program);
        int checkedActionCount = schedule.getActionCount();
        if (failedCheck == null) {
            schedule.addMutations(program, program.mutations().size());
        }
        staged.runSchedule(schedule, timestampMicros);
        staged.checkOperations(checkedActionCount);
        failedCheck = staged.getFailedCheck() == null ? failedCheck : staged.getFailedCheck();
        if (failedCheck != null) {
            return encodeFailure(program, failedCheck, workspace);
        }
        return finishBranch(program, Status.APPLIED, 0, workspace);
    }

    private byte[] evaluateLogic(WriteProgram program, ProgramLogic logic, Workspace workspace, long timestampMicros) {
        ProgramResolver resolver = new ProgramResolver(program, logic, initialRows, schedule, workspace);
        initialRows.setResolver(resolver);
        initialRows.getSteps().setLimit(resolver.computeStepLimit());
        resolver.loadLetRows();
        returnedValues = resolver.evaluateReturnedValues();
        Check failedCheck = resolver.findFailedCheck();
        if (failedCheck != null) {
            return encodeFailure(program, failedCheck, workspace);
        }
        int branchIndex = resolver.scheduleBranch();
        if (!workspace.lacksRows()) {
            initialRows.getSteps().setLimit(StepCounter.MAX_STEPS);
        }
        staged.runSchedule(schedule, timestampMicros);
        Status status = logic.isApplied(branchIndex) ? Status.APPLIED : Status.NOT_APPLIED;
        return finishBranch(program, status, branchIndex, workspace);
    }

    /** Every write of a program passes through here. */
    private byte[] finishBranch(WriteProgram program, Status status, int branchIndex, Workspace workspace) {
        String refusal = workspace.findRefusal();
        if (refusal != null) {
            throw invalid(refusal);
        }
        ProgramEpilogue epilogue = program.epilogue();
        if (epilogue != null) {
            for (int index = 0; index < epilogue.constraints().size(); index++) {
                epilogue.constraints()
                        .get(index)
                        .checkWrites(
                                staged.getWrites(),
                                writtenRow,
                                initialRows.getTimestampMicros(),
                                initialRows.getClockGaps(),
                                initialRows.getSteps());
            }
            if (epilogue.feedTables() != null) {
                epilogue.feedTables().checkPreviousRows(staged.getWrites(), program.logic() != null, workspace);
            }
            if (epilogue.returnedRows() != null) {
                returnedValues = epilogue.returnedRows().evaluateValues(initialRows, staged.getWrites());
            }
        }
        byte[] result = branchIndex > 0 || program.alwaysReturnsRows()
                ? encodeRows(program, status, branchIndex, workspace, initialRows.getTimestampMicros())
                : CommandResult.encodeStatus(status);
        writes = staged.getWrites();
        return result;
    }

    private byte[] encodeFailure(WriteProgram program, Check failedCheck, Workspace workspace) {
        ProgramEpilogue epilogue = program.epilogue();
        if (epilogue != null && epilogue.returnedRows() != null) {
            returnedValues = epilogue.returnedRows().evaluateValues(initialRows, List.of());
        } else if (epilogue != null && !epilogue.firstRows().isEmpty()) {
            returnedValues = readFirstRows(epilogue.firstRows(), program.returnedColumnIds(), workspace);
        }
        return encodeRows(
                program, Status.NOT_APPLIED, failedCheck.statementIndex(), workspace, initialRows.getTimestampMicros());
    }

    /** The key and the projection of each row that exists. */
    private List<byte @Nullable []> readFirstRows(
            List<ProgramEpilogue.FirstRow> firstRows, int[] columnIds, Workspace workspace) {
        RowFinder finder = new RowFinder(initialRows, workspace, Limits.MAX_LOCATED_BYTES);
        List<byte @Nullable []> entries = new ArrayList<>();
        for (ProgramEpilogue.FirstRow first : firstRows) {
            Row row = finder.findFirstRow(first);
            if (row != null) {
                StoredRow cells =
                        StoredRow.decode(row.value(), initialRows.getTimestampMicros(), initialRows.getClockGaps());
                entries.add(row.key());
                entries.add(projectRow(cells, first.needsMarker() ? new int[] {Cell.EXACT_CLUSTERING} : columnIds));
            }
        }
        return entries;
    }

    /** Returns the first check that fails on the initial rows, and schedules those before it that read mutated rows. */
    private @Nullable Check scheduleChecks(WriteProgram program) {
        for (int index = 0; index < program.checks().size(); index++) {
            Check check = program.checks().get(index);
            if (check.mutationCount() > 0) {
                schedule.addCheck(program, check);
            } else if (!check.test(initialRows.getRow(check.subject().rowIndex()), initialRows)) {
                return check;
            }
        }
        return null;
    }

    private byte[] encodeRows(
            WriteProgram program, Status status, int failedStatement, Workspace workspace, long timestampMicros) {
        List<byte @Nullable []> returnedRows = new ArrayList<>(program.rows().size());
        Map<StoredRow, byte[]> projections = new HashMap<>(2);
        long byteCount = 0;
        for (int index = 0; index < program.rows().size(); index++) {
            if (program.rows().get(index).isReturned()) {
                StoredRow row = initialRows.getRow(index);
                byte[] projection = row.isLive()
                        ? projections.computeIfAbsent(row, _ -> projectRow(row, program.returnedColumnIds()))
                        : null;
                returnedRows.add(projection);
                byteCount += projection == null ? 0 : projection.length;
                if (byteCount > RowEncoder.MAX_LENGTH) {
                    throw RowEncoder.createLengthError();
                }
            }
        }
        if (!returnedValues.isEmpty()) {
            returnedRows.addAll(returnedValues);
        }
        ByteWriter writer = CommandResult.encodeRows(status, failedStatement, returnedRows);
        ReadCommand selection = program.selection();
        boolean isComplete = selection.spans().isEmpty() || selection.writeResult(workspace, timestampMicros, writer);
        initialRows.getSteps().addCopy(writer.getLength());
        if (!isComplete || writer.getLength() > Limits.MAX_REQUEST_BYTES) {
            throw invalid("The rows that the request returns exceed its size limit; nothing was applied");
        }
        ResultEstimate estimate = program.findResultEstimate();
        if (estimate != null) {
            estimate.checkSize(selection.spans(), workspace, initialRows);
        }
        return writer.toArray();
    }

    /** Encodes the cells of {@code row} that belong to the sorted {@code columnIds}. */
    private byte[] projectRow(StoredRow row, int[] columnIds) {
        encoder.clear();
        int startIndex = 0;
        while (startIndex < row.getCellCount()) {
            int columnId = row.getCell(startIndex).getColumnId();
            int endIndex = row.findFirstIndex(columnId + 1, startIndex + 1);
            initialRows.getSteps().addSteps(2);
            if (Arrays.binarySearch(columnIds, columnId) >= 0) {
                initialRows.getSteps().addSteps(3L * (endIndex - startIndex));
                encoder.addCells(row, startIndex, endIndex);
            }
            startIndex = endIndex;
        }
        byte[] projection = encoder.toArray();
        initialRows.getSteps().addCopy(projection.length);
        return projection;
    }

    private void clear() {
        returnedValues = List.of();
        writes = List.of();
        encoder.clear();
        staged.clear();
        schedule.clear();
        initialRows.clear();
    }
}
