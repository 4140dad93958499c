package io.rondo.cql.command;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;

/**
 * Records that a change of the schema or the roles is about to run, unless it may be a copy of one that has.
 * The metadata partition is not swept, so it has a fixed number of receipts, which replace each other.
 *
 * @param version that of the register on which the change is conditional. It is the row digest of the receipt.
 * @param isNoOp whether the statement succeeds at {@code version} without changing anything, as any copy may
 */
record MetadataReceiptCommand(WriteStamp stamp, EarlierResponse earlierResponse, long version, boolean isNoOp)
        implements Command {
    private static final int RECEIPT_COUNT = 1 << 16;
    private static final int PERMITTED = 0;

    /** The result continues with the origin of another copy that is conditional on the same version. */
    private static final int PERMITTED_ONCE = 1;

    static MetadataReceiptCommand read(ByteReader reader) {
        return new MetadataReceiptCommand(
                StampedWriteCommand.readStamp(reader),
                EarlierResponse.read(reader),
                reader.readLong(),
                reader.readBoolean());
    }

    /** Whether the change must not be tried on a later version, which another copy may have written. */
    static boolean isPermittedOnce(byte[] result) {
        return result[0] == PERMITTED_ONCE;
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
        WriteReceipt receipt = loadReceipt(workspace);
        Refusal refusal = receipt.findSuspicion(stamp, earlierResponse, timestampMicros);
        boolean sharesVersion = refusal == Refusal.DUPLICATE && receipt.rowDigest() == version;
        if (refusal != null && !isNoOp && !sharesVersion) {
            storeReceipt(workspace, receipt.recordRefusal(refusal, stamp, timestampMicros));
            return refusal.encode(receipt.origin());
        }
        WriteReceipt updated = receipt.recordRun(stamp, timestampMicros, version, true);
        storeReceipt(workspace, refusal == null && !isNoOp ? updated : updated.replaceConnection(stamp));
        ByteWriter writer = Writers.takeScratch().writeByte(sharesVersion ? PERMITTED_ONCE : PERMITTED);
        return Writers.releaseToArray(WriteReceipt.writeOrigin(writer, receipt.origin()));
    }

    @Override
    public byte[] encode() {
        return Writers.releaseToArray(
                StampedWriteCommand.writeStamp(Writers.takeScratch().writeByte(Commands.METADATA_RECEIPT), stamp)
                        .writeByte(earlierResponse.ordinal())
                        .writeLong(version)
                        .writeBoolean(isNoOp));
    }

    private WriteReceipt loadReceipt(Workspace workspace) {
        byte[] stored = workspace.get(getKey());
        return WriteReceipt.decode(
                stored != null && new ByteReader(stored).readLong() == stamp.hash()
                        ? Arrays.copyOfRange(stored, Long.BYTES, stored.length)
                        : null);
    }

    private void storeReceipt(Workspace workspace, WriteReceipt receipt) {
        byte[] encoded = receipt.encode();
        workspace.write(new Write.Put(
                getKey(),
                Writers.create(Long.BYTES + encoded.length)
                        .writeLong(stamp.hash())
                        .writeRaw(encoded)
                        .toArray()));
    }

    private byte[] getKey() {
        return WriteReceipt.getKey(Ranges.METADATA_TOKEN, Math.floorMod(stamp.hash(), RECEIPT_COUNT));
    }
}
