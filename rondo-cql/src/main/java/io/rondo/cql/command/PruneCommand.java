package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the cells of dropped columns from rows of one table. No later column has their IDs.
 *
 * @param droppedColumnIds sorted
 */
public record PruneCommand(List<Span> rows, int[] droppedColumnIds) implements Command {
    @Override
    public long[] getTokens() {
        return new ReadCommand(rows).getTokens();
    }

    @Override
    public List<Span> getReads() {
        return rows;
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        for (Span span : rows) {
            byte[] value = workspace.get(span.start());
            if (hasCellOf(value, droppedColumnIds)) {
                StoredRow row = new StoredRow().load(value, Long.MIN_VALUE, ClockGaps.NONE, droppedColumnIds);
                workspace.write(
                        row.isLive() ? new Write.Put(span.start(), row.encode()) : new Write.Delete(span.start()));
            }
        }
        return CommandResult.encodeStatus(Status.APPLIED);
    }

    @Override
    public byte[] encode() {
        ByteWriter writer = Writers.create(1024).writeByte(Commands.PRUNE);
        new ReadCommand(rows).write(writer);
        Commands.writeIds(droppedColumnIds, writer);
        return writer.toArray();
    }

    /** Whether the table row {@code value} has a cell of one of {@code columnIds}. A row in an unknown format has none. */
    public static boolean hasCellOf(byte @Nullable [] value, int[] columnIds) {
        try {
            StoredRow row = StoredRow.decodeAll(value);
            return Arrays.stream(columnIds).anyMatch(columnId -> row.findCell(columnId) != null);
        } catch (CqlException e) {
            return false;
        }
    }

    static PruneCommand read(ByteReader reader) {
        return new PruneCommand(ReadCommand.read(reader).spans(), Commands.readIds(reader));
    }
}
