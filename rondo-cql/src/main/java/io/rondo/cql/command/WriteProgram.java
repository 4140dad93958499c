package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Workspace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write, batch or transaction does: it reads rows, tests conditions on their initial state, and if all hold,
 * applies mutations in order.
 *
 * @param returnedColumnIds sorted; the columns of the rows in the result
 * @param alwaysReturnsRows whether the result has rows on success too
 * @param selection further rows for the result, as they were before the mutations
 */
public record WriteProgram(
        List<RowTarget> rows,
        List<Check> checks,
        List<Mutation> mutations,
        int[] returnedColumnIds,
        boolean alwaysReturnsRows,
        ReadCommand selection) {

    /** Returns an encoded {@link CommandResult}. On an error, nothing has been written. */
    byte[] run(Workspace workspace, long timestampMicros) {
        try {
            List<StoredRow> initialRows = new ArrayList<>(rows.size());
            for (RowTarget row : rows) {
                initialRows.add(StoredRow.decode(workspace.get(row.key()), timestampMicros)
                        .removeColumns(row.droppedColumnIds()));
            }
            StagedWrites staged = new StagedWrites();
            int stagedCount = 0;
            for (Check check : checks) {
                List<StoredRow> testedRows = initialRows;
                if (check.mutationCount() > 0) {
                    stageMutations(
                            mutations.subList(stagedCount, check.mutationCount()),
                            staged,
                            initialRows,
                            timestampMicros);
                    stagedCount = check.mutationCount();
                    int rowIndex = check.subject().rowIndex();
                    testedRows = Collections.nCopies(
                            rows.size(), staged.getRow(rows.get(rowIndex).key(), initialRows.get(rowIndex)));
                }
                if (!check.test(testedRows)) {
                    return encodeRows(
                            Status.NOT_APPLIED, check.statementIndex(), initialRows, workspace, timestampMicros);
                }
            }
            byte[] result = alwaysReturnsRows
                    ? encodeRows(Status.APPLIED, 0, initialRows, workspace, timestampMicros)
                    : CommandResult.encodeStatus(Status.APPLIED);
            stageMutations(mutations.subList(stagedCount, mutations.size()), staged, initialRows, timestampMicros);
            staged.commitTo(workspace);
            return result;
        } catch (CqlException e) {
            return CommandResult.encodeError(e);
        }
    }

    void write(ByteWriter writer) {
        writer.writeList(rows, RowTarget::write).writeList(checks, Check::write).writeList(mutations, Mutation::write);
        Commands.writeIds(returnedColumnIds, writer);
        selection.write(writer.writeBoolean(alwaysReturnsRows));
    }

    static WriteProgram read(ByteReader reader) {
        return new WriteProgram(
                reader.readList(RowTarget::read),
                reader.readList(Check::read),
                reader.readList(Mutation::read),
                Commands.readIds(reader),
                reader.readBoolean(),
                ReadCommand.read(reader));
    }

    private void stageMutations(
            List<Mutation> steps, StagedWrites staged, List<StoredRow> initialRows, long timestampMicros) {
        for (Mutation mutation : steps) {
            switch (mutation) {
                case Mutation.Delete delete -> staged.delete(delete.start(), delete.end());
                case Mutation.Update update -> {
                    StoredRow row =
                            staged.getRow(rows.get(update.rowIndex()).key(), initialRows.get(update.rowIndex()));
                    for (Operation operation : update.operations()) {
                        operation.applyTo(row, initialRows, timestampMicros, update.ttlSeconds());
                    }
                }
            }
        }
    }

    private byte[] encodeRows(
            Status status,
            int failedStatement,
            List<StoredRow> initialRows,
            Workspace workspace,
            long timestampMicros) {
        List<byte @Nullable []> returnedRows = new ArrayList<>(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            if (rows.get(index).isReturned()) {
                StoredRow row = initialRows.get(index);
                returnedRows.add(row.isLive() ? row.project(returnedColumnIds).encode() : null);
            }
        }
        ByteWriter writer = CommandResult.encodeRows(status, failedStatement, returnedRows);
        boolean isComplete = selection.spans().isEmpty() || selection.writeResult(workspace, timestampMicros, writer);
        if (!isComplete || writer.getLength() > Limits.MAX_REQUEST_BYTES) {
            throw invalid("The rows that the request returns exceed its size limit; nothing was applied");
        }
        return writer.toArray();
    }
}
