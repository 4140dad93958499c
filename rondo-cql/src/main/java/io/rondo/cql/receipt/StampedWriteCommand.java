package io.rondo.cql.receipt;

import io.rondo.cql.bytes.Digest;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.Commands;
import io.rondo.cql.command.Mutation;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.ProgramProperties;
import io.rondo.cql.command.WriteCommand;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.history.CheckedCommand;
import io.rondo.cql.history.DeferredWrites;
import io.rondo.cql.history.Volatility;
import io.rondo.cql.metadata.Refusal;
import io.rondo.cql.metadata.WriteStamp;
import io.rondo.cql.metadata.WriteStamp.Renewal;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write without a request ID, unless it may be a copy of one that has run, and would undo a later write. Drivers resend such
 * writes, because in Cassandra the older timestamp loses. Here that timestamp orders nothing, and can only cause a {@link Refusal}.
 */
final class StampedWriteCommand implements Command {
    static final int TAG = 20;

    /** What the coordinator has found out about the response to the equal write that the driver sent before. */
    enum EarlierResponse {
        UNCHECKED,
        SENT,
        POSSIBLY_LOST;

        private static final EarlierResponse[] VALUES = values();

        static EarlierResponse read(ByteReader reader) {
            return VALUES[reader.readByte()];
        }
    }

    /** A write, which may be inside a {@link CheckedCommand} that only records it. */
    private final Command write;

    private final ProgramProperties properties;
    private final WriteStamp stamp;
    private final Volatility volatility;
    private final boolean readsDeletedSpans;
    private final EarlierResponse earlierResponse;
    private final @Nullable WriteOrigin checkedOrigin;
    private final byte[] encoded;
    private final List<byte[]> receiptKeys = new ArrayList<>(1);
    private final List<Span> reads;

    private StampedWriteCommand(
            Command write,
            WriteStamp stamp,
            Volatility volatility,
            boolean readsDeletedSpans,
            EarlierResponse earlierResponse,
            @Nullable WriteOrigin checkedOrigin,
            byte[] encoded) {
        this.earlierResponse = earlierResponse;
        this.checkedOrigin = checkedOrigin;
        this.write = write;
        properties = new ProgramProperties((WriteCommand)
                (write instanceof CheckedCommand checked ? checked.getWrite().getCommand() : write));
        this.stamp = stamp;
        this.volatility = volatility;
        this.readsDeletedSpans = readsDeletedSpans;
        this.encoded = encoded;
        reads = new ArrayList<>(write.getReads());
        // Which of the tokens all copies have in common is unknown if one is generated.
        for (int index = 0; index < (volatility.hasGeneratedToken() ? write.getTokens().length : 1); index++) {
            receiptKeys.add(WriteReceipt.getKey(write.getTokens()[index], stamp.hash()));
            if (stamp.renewedHash() != stamp.hash()) {
                receiptKeys.add(WriteReceipt.getKey(write.getTokens()[index], stamp.renewedHash()));
            }
        }
        receiptKeys.forEach(key -> reads.add(Span.ofKey(key)));
        if (readsDeletedSpans) {
            streamDeletedSpans().forEach(reads::add);
        }
    }

    /** @param checkedOrigin the write that {@code earlierResponse} is about, or null if that is {@code UNCHECKED} */
    static StampedWriteCommand create(
            Command write,
            WriteStamp stamp,
            Volatility volatility,
            boolean readsDeletedSpans,
            EarlierResponse earlierResponse,
            @Nullable WriteOrigin checkedOrigin) {
        ByteWriter writer = WriteStamp.writeStamp(Writers.takeScratch().writeByte(TAG), stamp)
                .writeBoolean(volatility.hasGeneratedValue())
                .writeBoolean(volatility.hasGeneratedToken())
                .writeBoolean(readsDeletedSpans)
                .writeByte(earlierResponse.ordinal())
                .writeBoolean(checkedOrigin != null);
        if (checkedOrigin != null) {
            WriteStamp.writeOrigin(writer, checkedOrigin);
        }
        byte[] encoded = Writers.releaseToArray(writer.writeRaw(write.encode()));
        return new StampedWriteCommand(
                write, stamp, volatility, readsDeletedSpans, earlierResponse, checkedOrigin, encoded);
    }

    static StampedWriteCommand read(ByteReader reader, byte[] encoded) {
        WriteStamp stamp = WriteStamp.readStamp(reader);
        Volatility volatility = new Volatility(reader.readBoolean(), reader.readBoolean());
        boolean readsDeletedSpans = reader.readBoolean();
        EarlierResponse earlierResponse = EarlierResponse.read(reader);
        WriteOrigin checkedOrigin = reader.readBoolean() ? WriteStamp.readOrigin(reader) : null;
        Command write = Commands.decode(reader.readRaw(reader.getRemaining()));
        return new StampedWriteCommand(
                write, stamp, volatility, readsDeletedSpans, earlierResponse, checkedOrigin, encoded);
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
    public byte[] getOversizedResult(Workspace workspace, long timestampMicros) {
        return write.getOversizedResult(workspace, timestampMicros);
    }

    @Override
    public boolean addsData() {
        return write.addsData();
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
        WriteReceipt receipt = loadReceipt(workspace);
        Refusal suspicion = receipt.findSuspicion(stamp, earlierResponse, timestampMicros);
        Refusal refusal = suspicion == null ? null : findRefusal(suspicion, receipt, workspace, timestampMicros);
        if (refusal == null && mayOvertakeAppliedCopy(receipt, workspace, timestampMicros)) {
            if (!receipt.origin().equals(checkedOrigin)) {
                refusal = Refusal.UNCHECKED_RESPONSE;
            } else if (stamp.canAlwaysResend()) {
                // The driver can process two responses in another order than they were sent.
                refusal = suspicion;
            }
        }
        if (refusal != null) {
            WriteReceipt updated = receipt.recordRefusal(refusal, stamp, timestampMicros);
            if (!updated.equals(receipt)) {
                storeReceipt(workspace, updated);
            }
            byte[] failedResult = refusal == Refusal.UNCHECKED_RESPONSE && stamp.renewal() == Renewal.ALWAYS_PREPARED
                    ? findFailedResult(workspace, timestampMicros)
                    : null;
            return refusal.encode(receipt.origin(), failedResult, receipt.getDelayMicros(stamp, timestampMicros));
        }
        byte[] result = write.execute(workspace, timestampMicros);
        WriteReceipt updated =
                receipt.recordRun(stamp, timestampMicros, digestRows(workspace), properties.isApplied(result));
        // Of two counter updates in one microsecond, the first one's response is known to be sent.
        storeReceipt(
                workspace,
                suspicion == Refusal.DUPLICATE && updatesCounter() ? updated.replaceConnection(stamp) : updated);
        return result;
    }

    private WriteReceipt loadReceipt(Workspace workspace) {
        byte[] encoded = null;
        for (int index = 0; index < receiptKeys.size() && encoded == null; index++) {
            encoded = workspace.get(receiptKeys.get(index));
        }
        return WriteReceipt.decode(encoded);
    }

    private void storeReceipt(Workspace workspace, WriteReceipt receipt) {
        byte[] encoded = receipt.encode();
        receiptKeys.forEach(key -> workspace.write(new Write.Put(key, encoded)));
    }

    /** A copy may run again where that undoes nothing, so a resend after a lost response normally succeeds. */
    private @Nullable Refusal findRefusal(
            Refusal refusal, WriteReceipt receipt, Workspace workspace, long timestampMicros) {
        // Several Python processes can update a counter in the same microsecond, which is likely only if it is busy.
        if (refusal == Refusal.DUPLICATE && updatesCounter() && !receipt.isLate(stamp, timestampMicros)) {
            if (earlierResponse == EarlierResponse.UNCHECKED) {
                return Refusal.UNCHECKED_RESPONSE;
            }
            return digestRows(workspace) == receipt.rowDigest() ? refusal : null;
        }
        // The failure of a lower copy's condition must not overtake the success of the higher one.
        if (refusal == Refusal.SUPERSEDED
                && earlierResponse == EarlierResponse.UNCHECKED
                && receipt.isApplied()
                && !isRepeatable()) {
            return Refusal.UNCHECKED_RESPONSE;
        }
        boolean mayLackFirstResult = (refusal == Refusal.DUPLICATE && stamp.isUnique())
                || refusal == Refusal.UNCHECKED_RESPONSE
                || refusal == Refusal.UNANSWERED;
        if (mayLackFirstResult && receipt.isApplied() && !isRepeatable()) {
            return refusal;
        }
        if (!properties.getProgram().checks().isEmpty()) {
            if (!wouldApply(workspace, timestampMicros)) {
                return null;
            }
            // An expiry can make the condition true without changing the stored rows.
            if (!receipt.isApplied()) {
                return refusal;
            }
        }
        if (digestRows(workspace) != receipt.rowDigest() || extendsTtl(receipt, timestampMicros)) {
            return refusal;
        }
        if (!readsDeletedSpans) {
            return streamDeletedSpans().findAny().isPresent() ? Refusal.UNREAD_DELETIONS : null;
        }
        return streamDeletedSpans().allMatch(span -> workspace.scan(span).rows().isEmpty()) ? null : refusal;
    }

    /** Whether this write would be answered as not applied, although a copy of it may have been applied. */
    private boolean mayOvertakeAppliedCopy(WriteReceipt receipt, Workspace workspace, long timestampMicros) {
        return receipt.isApplied()
                && receipt.mayBeOfSameRequest(stamp)
                && !properties.getProgram().checks().isEmpty()
                && !wouldApply(workspace, timestampMicros);
    }

    private byte @Nullable [] findFailedResult(Workspace workspace, long timestampMicros) {
        if (properties.getProgram().checks().isEmpty()) {
            return null;
        }
        byte[] result = write.execute(new DeferredWrites(workspace), timestampMicros);
        return properties.isApplied(result) ? null : result;
    }

    private boolean wouldApply(Workspace workspace, long timestampMicros) {
        return findFailedResult(workspace, timestampMicros) == null;
    }

    /** Whether a copy would revive cells that have expired, or restart their TTL long after the driver sent it. */
    private boolean extendsTtl(WriteReceipt receipt, long timestampMicros) {
        long elapsedSeconds = TimeUnit.MICROSECONDS.toSeconds(timestampMicros - receipt.commitMicros());
        return properties.getProgram().mutations().stream()
                .anyMatch(mutation -> mutation instanceof Mutation.Update update
                        && update.ttlSeconds() > 0
                        && (update.ttlSeconds() <= elapsedSeconds || receipt.isLate(stamp, timestampMicros)));
    }

    /** Whether a second run directly after the first has the same effect and result. */
    private boolean isRepeatable() {
        WriteProgram program = properties.getProgram();
        return program.checks().isEmpty()
                && !volatility.hasGeneratedValue()
                && !program.alwaysReturnsRows()
                && !updatesCounter()
                && streamOperations()
                        .allMatch(operation -> operation.operand().reference() == null
                                && (operation.kind() == Operation.Kind.SET || !(operation.type() instanceof ListType)));
    }

    private boolean updatesCounter() {
        for (Mutation mutation : properties.getProgram().mutations()) {
            if (mutation instanceof Mutation.Update update) {
                for (Operation operation : update.operations()) {
                    if (operation.type() == NativeType.COUNTER) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private Stream<Operation> streamOperations() {
        return properties.getProgram().mutations().stream()
                .flatMap(mutation -> mutation instanceof Mutation.Update update
                        ? update.operations().stream()
                        : Stream.<Operation>empty());
    }

    private long digestRows(Workspace workspace) {
        Digest digest = new Digest();
        for (Span span : write.getReads()) {
            // Absent rows are omitted, because a static column that is added or dropped can change which are read.
            byte[] row = span.end() == null ? workspace.get(span.start()) : null;
            if (row != null) {
                digest.addBytes(span.start()).addBytes(row);
            }
        }
        // For a counter update, a digest that differs permits the write.
        if (!updatesCounter()) {
            new BindingDigest(properties.getProgram(), volatility, workspace, digest).addMutations();
        }
        return digest.toLong();
    }

    private Stream<Span> streamDeletedSpans() {
        return properties.getProgram().mutations().stream()
                .filter(Mutation.Delete.class::isInstance)
                .map(Mutation.Delete.class::cast)
                .map(delete -> delete.end() == null
                        ? Span.ofKey(delete.start())
                        : new Span(delete.start(), delete.end(), false, 1, 1));
    }
}
