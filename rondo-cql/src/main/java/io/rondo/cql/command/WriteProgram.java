package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.row.Limits;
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
 * @param resultContext what a resend needs to format the returned rows as the first attempt did. Replicas only store it. Null
 *     without a request ID, and until every node runs release 0.6.0.
 * @param logic null unless the program computes with stored values or has several branches
 */
public record WriteProgram(
        List<RowTarget> rows,
        List<Check> checks,
        List<Mutation> mutations,
        int[] returnedColumnIds,
        boolean alwaysReturnsRows,
        ReadCommand selection,
        @Nullable CqlException bindError,
        byte @Nullable [] resultContext,
        @Nullable ProgramLogic logic,
        @Nullable ProgramEpilogue epilogue) {
    private static final int ALWAYS_RETURNS_ROWS = 1;
    private static final int HAS_RESULT_CONTEXT = 2;
    private static final int HAS_EPILOGUE = 4;
    private static final int HAS_RESULT_ESTIMATE = 8;
    private static final int HAS_LOGIC = 0x40;

    /** A program that only fails with {@code error}. */
    public static WriteProgram ofBindError(CqlException error) {
        return new WriteProgram(
                List.of(), List.of(), List.of(), new int[0], false, ReadCommand.EMPTY, error, null, null, null);
    }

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
                null,
                null,
                null,
                null);
    }

    public WriteProgram withResultContext(byte[] context) {
        return new WriteProgram(
                rows,
                checks,
                mutations,
                returnedColumnIds,
                alwaysReturnsRows,
                selection,
                bindError,
                context,
                logic,
                epilogue);
    }

    /** The most bytes that {@link #resultContext} adds to the encoding. The client does not choose them, so no limit counts them. */
    int countContextBytes() {
        return resultContext == null ? 0 : Integer.BYTES + resultContext.length;
    }

    @Nullable
    FeedTables findFeedTables() {
        return epilogue == null ? null : epilogue.feedTables();
    }

    @Nullable
    ResultEstimate findResultEstimate() {
        return epilogue == null ? null : epilogue.resultEstimate();
    }

    /** A feed has the same limit for the rows that are deleted by computed keys as for others. */
    int getMaxLocatedBytes() {
        FeedTables feedTables = findFeedTables();
        return feedTables != null && feedTables.isBounded() ? Limits.MAX_PREVIOUS_ROW_BYTES : Limits.MAX_LOCATED_BYTES;
    }

    /** About the number of rows and slices that the program names. */
    public int countRows() {
        return Math.max(rows.size(), mutations.size()) + selection.spans().size();
    }

    void write(ByteWriter writer) {
        // Every write passes here, and ByteWriter.writeList would make three virtual calls for each element.
        writer.writeVarint(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            rows.get(index).write(writer);
        }
        writer.writeVarint(checks.size());
        for (int index = 0; index < checks.size(); index++) {
            checks.get(index).write(writer);
        }
        writer.writeVarint(mutations.size());
        for (int index = 0; index < mutations.size(); index++) {
            mutations.get(index).write(writer);
        }
        Commands.writeIds(returnedColumnIds, writer);
        selection.write(writer.writeByte((alwaysReturnsRows ? ALWAYS_RETURNS_ROWS : 0)
                | (resultContext == null ? 0 : HAS_RESULT_CONTEXT)
                | (epilogue == null ? 0 : HAS_EPILOGUE)
                | (findResultEstimate() == null ? 0 : HAS_RESULT_ESTIMATE)
                | (logic == null ? 0 : HAS_LOGIC)));
        if (resultContext != null) {
            writer.writeBytes(resultContext);
        }
        if (logic != null) {
            logic.write(writer);
        }
        if (epilogue != null) {
            epilogue.write(writer);
        }
    }

    static WriteProgram read(ByteReader reader) {
        List<RowTarget> rows = reader.readList(RowTarget::read);
        List<Check> checks = reader.readList(Check::read);
        List<Mutation> mutations = reader.readList(Mutation::read);
        int[] returnedColumnIds = Commands.readIds(reader);
        int flags = reader.readByte();
        return new WriteProgram(
                rows,
                checks,
                mutations,
                returnedColumnIds,
                (flags & ALWAYS_RETURNS_ROWS) != 0,
                ReadCommand.read(reader),
                null,
                (flags & HAS_RESULT_CONTEXT) == 0 ? null : reader.readBytes(),
                (flags & HAS_LOGIC) == 0 ? null : ProgramLogic.read(reader),
                (flags & HAS_EPILOGUE) == 0 ? null : ProgramEpilogue.read(reader, (flags & HAS_RESULT_ESTIMATE) != 0));
    }
}
