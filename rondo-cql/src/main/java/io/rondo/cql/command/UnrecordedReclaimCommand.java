package io.rondo.cql.command;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;

/**
 * The {@link ReclaimCommand} of release 0.4.0, for one token and without a horizon. Only journals of that release hold it.
 *
 * @param keys outcomes and rows that the sender found expired, and rows of retired tables
 * @param retiredTableIds sorted; tables that have been dropped or truncated
 * @param deletesIntervals whether to delete all expired outcomes and all rows of those tables, listed or not
 */
record UnrecordedReclaimCommand(long token, List<byte[]> keys, int[] retiredTableIds, boolean deletesIntervals)
        implements Command {
    @Override
    public long[] getTokens() {
        return new long[] {token};
    }

    @Override
    public List<Span> getReads() {
        return keys.stream().filter(this::isInLiveTable).map(Span::ofKey).toList();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        if (deletesIntervals) {
            deleteIntervals(workspace, RequestId.getFirstRetainedMillis(timestampMicros));
        }
        for (byte[] key : keys) {
            boolean isGarbage = isInLiveTable(key)
                    ? ReclaimCommand.isExpiredRow(workspace.get(key), timestampMicros, workspace.getClockGaps())
                    : Partition.getTableId(key) != Partition.NO_TABLE
                            || (RequestId.isOutcomeKey(key)
                                    && RequestId.ofOutcomeKey(key).isPastRetention(timestampMicros));
            if (isGarbage) {
                workspace.write(new Write.Delete(key));
            }
        }
        return CommandResult.encodeStatus(Status.APPLIED);
    }

    @Override
    public byte[] encode() {
        ByteWriter writer = Writers.create(128)
                .writeByte(RetiredCommands.UNRECORDED_RECLAIM)
                .writeLong(token);
        Commands.writeIds(retiredTableIds, writer.writeList(keys, (output, key) -> output.writeBytes(key)));
        return writer.writeBoolean(deletesIntervals).toArray();
    }

    static UnrecordedReclaimCommand read(ByteReader reader) {
        return new UnrecordedReclaimCommand(
                reader.readLong(),
                reader.readList(ByteReader::readBytes),
                Commands.readIds(reader),
                reader.readBoolean());
    }

    private void deleteIntervals(Workspace workspace, long firstRetainedMillis) {
        if (firstRetainedMillis > 0) {
            workspace.write(new Write.DeleteInterval(
                    RequestId.getOutcomeBound(token, 0), RequestId.getOutcomeBound(token, firstRetainedMillis)));
        }
        for (int tableId : retiredTableIds) {
            byte[] prefix = Partition.getTablePrefix(token, tableId);
            workspace.write(new Write.DeleteInterval(prefix, Slice.getPrefixEnd(prefix)));
        }
    }

    private boolean isInLiveTable(byte[] key) {
        int tableId = Partition.getTableId(key);
        return tableId != Partition.NO_TABLE && Arrays.binarySearch(retiredTableIds, tableId) < 0;
    }
}
