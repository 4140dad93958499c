package io.rondo.cql.command;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;

/**
 * Records that a change of the schema or the roles is about to run, unless a copy of it has done so on another connection.
 * The metadata partition is not swept, so it has a fixed number of receipts, which replace each other.
 */
public record MetadataReceiptCommand(long hash, long connectionId) implements Command {
    private static final int RECEIPT_COUNT = 1 << 16;

    public static boolean isDuplicate(byte[] result) {
        return result[0] != 0;
    }

    @Override
    public long[] getTokens() {
        return new long[] {Ranges.METADATA_TOKEN};
    }

    @Override
    public List<Span> getReads() {
        return List.of(Span.ofKey(getKey()));
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        byte[] stored = workspace.get(getKey());
        if (stored != null
                && Commands.decode(stored) instanceof MetadataReceiptCommand first
                && first.hash == hash
                && first.connectionId != connectionId) {
            return new byte[] {1};
        }
        workspace.write(new Write.Put(getKey(), encode()));
        return new byte[] {0};
    }

    @Override
    public byte[] encode() {
        return Writers.create(1 + 2 * Long.BYTES)
                .writeByte(Commands.METADATA_RECEIPT)
                .writeLong(hash)
                .writeLong(connectionId)
                .toArray();
    }

    private byte[] getKey() {
        return WriteReceipt.getKey(Ranges.METADATA_TOKEN, Math.floorMod(hash, RECEIPT_COUNT));
    }
}
