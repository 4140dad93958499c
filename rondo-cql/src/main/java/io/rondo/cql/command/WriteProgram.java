package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write, batch or transaction does: it reads rows, tests conditions on their initial state, and if all hold,
 * applies mutations in order.
 *
 * @param returnedColumnIds sorted; the columns of the rows in the result
 * @param alwaysReturnsRows whether the result has rows on success too
 * @param selection further rows for the result, as they were before the mutations
 * @param bindError if not null, the request fails with it, and the other components only describe the result of an earlier
 *     attempt. It is not encoded.
 */
public record WriteProgram(
        List<RowTarget> rows,
        List<Check> checks,
        List<Mutation> mutations,
        int[] returnedColumnIds,
        boolean alwaysReturnsRows,
        ReadCommand selection,
        @Nullable CqlException bindError) {

    /** A program on {@code token} that writes nothing, and ends in {@link Operation#NULL_OPERAND_ERROR} in every release. */
    static WriteProgram createFailing(long token) {
        int[] noColumnIds = {};
        Operation addition = new Operation(Operation.Kind.ADD, 0, NativeType.INT, null, Operand.NULL);
        return new WriteProgram(
                List.of(new RowTarget(Keys.getTokenStart(token), noColumnIds, false)),
                List.of(),
                List.of(new Mutation.Update(0, 0, List.of(addition))),
                noColumnIds,
                false,
                ReadCommand.EMPTY,
                null);
    }

    /** About the number of rows and slices that the program names. */
    public int countRows() {
        return Math.max(rows.size(), mutations.size()) + selection.spans().size();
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
                ReadCommand.read(reader),
                null);
    }
}
