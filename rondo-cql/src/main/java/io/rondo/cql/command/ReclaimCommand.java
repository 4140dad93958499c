package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what has expired in one token. The commit timestamp decides, so a sender with a wrong clock does no harm.
 *
 * @param keys outcomes and table rows that the sender found expired
 * @param deletesAllOutcomes whether to delete every expired outcome of the token, as one interval
 */
public record ReclaimCommand(long token, List<byte[]> keys, boolean deletesAllOutcomes) implements Command {
    @Override
    public long[] getTokens() {
        return new long[] {token};
    }

    @Override
    public List<Span> getReads() {
        return keys.stream().filter(ReclaimCommand::isTableRow).map(Span::ofKey).toList();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        long horizonMillis = RequestId.getHorizonMillis(timestampMicros);
        if (deletesAllOutcomes && horizonMillis > 0) {
            workspace.write(new Write.DeleteInterval(
                    RequestId.getOutcomeBound(token, 0), RequestId.getOutcomeBound(token, horizonMillis)));
        }
        for (byte[] key : keys) {
            if (isTableRow(key)
                    ? isExpiredRow(workspace.get(key), timestampMicros)
                    : RequestId.isExpiredOutcome(key, timestampMicros)) {
                workspace.write(new Write.Delete(key));
            }
        }
        return CommandResult.encodeStatus(Status.APPLIED);
    }

    @Override
    public byte[] encode() {
        return new ByteWriter(128)
                .writeByte(Commands.RECLAIM)
                .writeLong(token)
                .writeList(keys, (key, writer) -> writer.writeBytes(key))
                .writeBoolean(deletesAllOutcomes)
                .toArray();
    }

    /** Whether every cell of the table row {@code value} has expired. A row in an unknown format has not. */
    public static boolean isExpiredRow(byte @Nullable [] value, long timestampMicros) {
        try {
            return value != null
                    && StoredRow.expiresBetween(value, Long.MIN_VALUE, timestampMicros)
                    && !StoredRow.decode(value, timestampMicros).isLive();
        } catch (CqlException e) {
            return false;
        }
    }

    static ReclaimCommand read(ByteReader reader) {
        return new ReclaimCommand(reader.readLong(), reader.readList(ByteReader::readBytes), reader.readBoolean());
    }

    private static boolean isTableRow(byte[] key) {
        return Partition.getTableId(key) != Partition.NO_TABLE;
    }
}
