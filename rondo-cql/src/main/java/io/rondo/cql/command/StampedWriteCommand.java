package io.rondo.cql.command;

import io.rondo.cql.bytes.Digest;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.type.ListType;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write without a request ID, unless it may be a copy of one that has run, and would undo a later write. Drivers resend such
 * writes, because in Cassandra the older timestamp loses. Here that timestamp orders nothing, and can only cause a {@link Refusal}.
 */
final class StampedWriteCommand implements Command {
    /** A result of one byte, which no {@link CommandResult} starts with. No table has changed. */
    enum Refusal {
        /** A write with the same timestamp has run. */
        DUPLICATE,
        /** An equal write that the driver sent later has run. */
        SUPERSEDED,
        /** The decision needs a command that reads the deleted spans. */
        UNREAD_DELETIONS;

        private static final int FIRST_TAG = 0x60;
        private static final Refusal[] VALUES = values();

        static @Nullable Refusal findIn(byte[] result) {
            int index = result[0] - FIRST_TAG;
            return index >= 0 && index < VALUES.length ? VALUES[index] : null;
        }

        byte[] encode() {
            return new byte[] {(byte) (FIRST_TAG + ordinal())};
        }
    }

    private record DryRun(Workspace workspace) implements Workspace {
        @Override
        public byte @Nullable [] get(byte[] key) {
            return workspace.get(key);
        }

        @Override
        public Page scan(Span span) {
            return workspace.scan(span);
        }

        @Override
        public void addSteps(long stepCount) {
            workspace.addSteps(stepCount);
        }

        @Override
        public void write(Write write) {}
    }

    private final WriteCommand write;
    private final WriteStamp stamp;
    private final boolean readsDeletedSpans;
    private final byte[] encoded;
    private final byte[] receiptKey;
    private final List<Span> reads;

    private StampedWriteCommand(WriteCommand write, WriteStamp stamp, boolean readsDeletedSpans, byte[] encoded) {
        this.write = write;
        this.stamp = stamp;
        this.readsDeletedSpans = readsDeletedSpans;
        this.encoded = encoded;
        receiptKey = WriteReceipt.getKey(write.getTokens()[0], stamp);
        reads = new ArrayList<>(write.getReads());
        reads.add(Span.ofKey(receiptKey));
        if (readsDeletedSpans) {
            streamDeletedSpans().forEach(reads::add);
        }
    }

    static StampedWriteCommand create(WriteCommand write, WriteStamp stamp, boolean readsDeletedSpans) {
        byte[] encoded = Writers.releaseToArray(Writers.takeScratch()
                .writeByte(Commands.STAMPED_WRITE)
                .writeLong(stamp.hash())
                .writeLong(stamp.timestamp())
                .writeBoolean(stamp.isUnique())
                .writeBoolean(stamp.isAlwaysRenewed())
                .writeLong(stamp.connectionId())
                .writeBoolean(readsDeletedSpans)
                .writeRaw(write.encode()));
        return new StampedWriteCommand(write, stamp, readsDeletedSpans, encoded);
    }

    static StampedWriteCommand read(ByteReader reader, byte[] encoded) {
        WriteStamp stamp = new WriteStamp(
                reader.readLong(), reader.readLong(), reader.readBoolean(), reader.readBoolean(), reader.readLong());
        boolean readsDeletedSpans = reader.readBoolean();
        WriteCommand write = (WriteCommand) Commands.decode(reader.readRaw(reader.getRemaining()));
        return new StampedWriteCommand(write, stamp, readsDeletedSpans, encoded);
    }

    @Override
    public long[] getTokens() {
        return write.getTokens();
    }

    @Override
    public List<Span> getReads() {
        return reads;
    }

    @Override
    public long getMaxInputBytes() {
        return write.getMaxInputBytes();
    }

    @Override
    public byte[] getOversizedResult() {
        return write.getOversizedResult();
    }

    @Override
    public boolean startsTtl() {
        return write.startsTtl();
    }

    @Override
    public byte[] encode() {
        return encoded;
    }

    @Override
    public long getSchemaVersion() {
        return write.getSchemaVersion();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        WriteReceipt receipt = WriteReceipt.decode(workspace.get(receiptKey));
        Refusal refusal =
                receipt.matchesStamp(stamp, timestampMicros) ? findRefusal(receipt, workspace, timestampMicros) : null;
        if (refusal != null) {
            if (refusal == Refusal.SUPERSEDED) {
                workspace.write(
                        new Write.Put(receiptKey, receipt.recordRefusal().encode()));
            }
            return refusal.encode();
        }
        byte[] result = write.execute(workspace, timestampMicros);
        WriteReceipt updated =
                receipt.recordRun(stamp, timestampMicros, digestRows(workspace), CommandResult.isApplied(result));
        workspace.write(new Write.Put(receiptKey, updated.encode()));
        return result;
    }

    /** A copy may run again where that undoes nothing, so a resend after a lost response normally succeeds. */
    private @Nullable Refusal findRefusal(WriteReceipt receipt, Workspace workspace, long timestampMicros) {
        Refusal refusal = stamp.timestamp() == receipt.driverTimestamp() ? Refusal.DUPLICATE : Refusal.SUPERSEDED;
        if (refusal == Refusal.DUPLICATE && stamp.isUnique() && receipt.isApplied() && !isRepeatable()) {
            return refusal;
        }
        if (!write.getProgram().checks().isEmpty()) {
            if (!CommandResult.isApplied(write.execute(new DryRun(workspace), timestampMicros))) {
                return null;
            }
            // An expiry can make the condition true without changing the stored rows.
            if (!receipt.isApplied()) {
                return refusal;
            }
        }
        if (digestRows(workspace) != receipt.rowDigest()) {
            return refusal;
        }
        if (!readsDeletedSpans) {
            return streamDeletedSpans().findAny().isPresent() ? Refusal.UNREAD_DELETIONS : null;
        }
        return streamDeletedSpans().allMatch(span -> workspace.scan(span).rows().isEmpty()) ? null : refusal;
    }

    /** Whether a second run directly after the first has the same effect and result. */
    private boolean isRepeatable() {
        WriteProgram program = write.getProgram();
        return program.checks().isEmpty()
                && !program.alwaysReturnsRows()
                && program.mutations().stream()
                        .flatMap(mutation -> mutation instanceof Mutation.Update update
                                ? update.operations().stream()
                                : Stream.<Operation>empty())
                        .allMatch(operation -> operation.operand().reference() == null
                                && (operation.kind() == Operation.Kind.SET || !(operation.type() instanceof ListType)));
    }

    private long digestRows(Workspace workspace) {
        Digest digest = new Digest();
        for (Span span : write.getReads()) {
            if (span.end() == null) {
                digest.addBytes(workspace.get(span.start()));
            }
        }
        return digest.toLong();
    }

    private Stream<Span> streamDeletedSpans() {
        return write.getProgram().mutations().stream()
                .filter(Mutation.Delete.class::isInstance)
                .map(Mutation.Delete.class::cast)
                .map(delete -> delete.end() == null
                        ? Span.ofKey(delete.start())
                        : new Span(delete.start(), delete.end(), false, 1, 1));
    }
}
