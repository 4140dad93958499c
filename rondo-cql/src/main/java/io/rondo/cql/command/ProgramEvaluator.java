package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ThreadCache;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link WriteProgram}s. Each thread reuses one instance, so a run allocates little but the rows that it writes. */
final class ProgramEvaluator {
    private static final ThreadCache<ProgramEvaluator> CACHE = new ThreadCache<>(ProgramEvaluator::new);

    private final RowPool rowPool = new RowPool();
    private final List<StoredRow> initialRows = new ArrayList<>();
    private final StagedWrites staged = new StagedWrites(rowPool);
    private int stagedMutationCount;
    private long storedRowNanos;

    private ProgramEvaluator() {}

    /** Returns an encoded {@link CommandResult}. On an error, nothing has been written. */
    static byte[] run(
            WriteProgram program, Workspace workspace, long timestampMicros, @Nullable ResultCallback callback) {
        ProgramEvaluator evaluator = CACHE.take();
        try {
            return evaluator.evaluate(program, workspace, timestampMicros);
        } catch (CqlException e) {
            return CommandResult.encodeError(e);
        } finally {
            if (callback != null) {
                callback.setStoredRowNanos(evaluator.storedRowNanos);
            }
            evaluator.clear();
            CACHE.release(evaluator);
        }
    }

    private byte[] evaluate(WriteProgram program, Workspace workspace, long timestampMicros) {
        for (int index = 0; index < program.rows().size(); index++) {
            RowTarget row = program.rows().get(index);
            byte[] encoded = workspace.get(row.key());
            StoredRow initialRow = rowPool.allocate().load(encoded, timestampMicros);
            storedRowNanos += encoded == null ? 0 : Costs.estimateRewrite(initialRow.getCellCount(), encoded.length);
            initialRows.add(initialRow.removeColumns(row.droppedColumnIds()));
        }
        for (int index = 0; index < program.checks().size(); index++) {
            Check check = program.checks().get(index);
            if (!check.test(getTestedRow(program, check, timestampMicros), initialRows)) {
                return encodeRows(program, Status.NOT_APPLIED, check.statementIndex(), workspace, timestampMicros);
            }
        }
        byte[] result = program.alwaysReturnsRows()
                ? encodeRows(program, Status.APPLIED, 0, workspace, timestampMicros)
                : CommandResult.encodeStatus(Status.APPLIED);
        stageMutations(program, program.mutations().size(), timestampMicros);
        staged.commitTo(workspace);
        return result;
    }

    private StoredRow getTestedRow(WriteProgram program, Check check, long timestampMicros) {
        int rowIndex = check.subject().rowIndex();
        if (check.mutationCount() == 0) {
            return initialRows.get(rowIndex);
        }
        stageMutations(program, check.mutationCount(), timestampMicros);
        return getStagedRow(program, rowIndex);
    }

    private StoredRow getStagedRow(WriteProgram program, int rowIndex) {
        return staged.getRow(program.rows().get(rowIndex).key(), initialRows.get(rowIndex));
    }

    private void stageMutations(WriteProgram program, int endIndex, long timestampMicros) {
        while (stagedMutationCount < endIndex) {
            switch (program.mutations().get(stagedMutationCount++)) {
                case Mutation.Update update -> {
                    StoredRow row = getStagedRow(program, update.rowIndex());
                    for (int index = 0; index < update.operations().size(); index++) {
                        update.operations().get(index).applyTo(row, initialRows, timestampMicros, update.ttlSeconds());
                    }
                }
                case Mutation.Delete delete -> staged.delete(delete.start(), delete.end());
            }
        }
    }

    private byte[] encodeRows(
            WriteProgram program, Status status, int failedStatement, Workspace workspace, long timestampMicros) {
        List<byte @Nullable []> returnedRows = new ArrayList<>(initialRows.size());
        for (int index = 0; index < initialRows.size(); index++) {
            if (program.rows().get(index).isReturned()) {
                StoredRow row = rowPool.allocate().copyFrom(initialRows.get(index));
                returnedRows.add(
                        row.isLive()
                                ? row.retainColumns(program.returnedColumnIds()).encode()
                                : null);
            }
        }
        ByteWriter writer = CommandResult.encodeRows(status, failedStatement, returnedRows);
        ReadCommand selection = program.selection();
        boolean isComplete = selection.spans().isEmpty() || selection.writeResult(workspace, timestampMicros, writer);
        if (!isComplete || writer.getLength() > Limits.MAX_REQUEST_BYTES) {
            throw invalid("The rows that the request returns exceed its size limit; nothing was applied");
        }
        return writer.toArray();
    }

    private void clear() {
        stagedMutationCount = 0;
        storedRowNanos = 0;
        staged.clear();
        initialRows.clear();
        rowPool.clear();
    }
}
