package io.rondo.cql.command;

import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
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

    /** About the number of rows and slices that the program names. */
    public int countRows() {
        return Math.max(rows.size(), mutations.size()) + selection.spans().size();
    }

    /** Returns an encoded {@link CommandResult}. On an error, nothing has been written. */
    byte[] run(Workspace workspace, long timestampMicros, @Nullable ResultCallback callback) {
        return ProgramEvaluator.run(this, workspace, timestampMicros, callback);
    }

    void write(ByteWriter writer) {
        writer.writeList(rows, (output, row) -> row.write(output))
                .writeList(checks, (output, check) -> check.write(output))
                .writeList(mutations, (output, mutation) -> mutation.write(output));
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
}
