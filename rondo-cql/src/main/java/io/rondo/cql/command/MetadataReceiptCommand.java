package io.rondo.cql.command;

import io.rondo.cql.StoredValue.Effect;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Records that a change of the schema or the roles is about to run, unless it may be a copy of one that has. Nothing bounds the time
 * until it takes effect, so even a copy that is not late must show that its driver still waits.
 * The metadata partition is not swept, so it has a fixed number of receipts, which replace each other.
 *
 * @param version that of the register on which the change is conditional
 * @param effect that of the statement at {@code version}
 * @param checkedOrigins the equal statements whose coordinators were asked for their responses
 * @param responses what is known of all of those
 */
record MetadataReceiptCommand(
        WriteStamp stamp, long version, Effect effect, List<WriteOrigin> checkedOrigins, Responses responses)
        implements Command {
    /** The first byte of a result that is no {@link Refusal}. */
    enum Verdict {
        /** The result continues with the microseconds for which the statement must wait. */
        PERMITTED,
        /** The statement must be checked again at the current version, once the responses of the origins that follow are. */
        UNCHECKED,
        /** The statement must be checked again after the microseconds that follow, when the responses count as received. */
        IN_TRANSIT;

        ByteWriter startResult() {
            return Writers.takeScratch().writeByte(ordinal());
        }
    }

    enum Responses {
        POSSIBLY_LOST,
        SENT,
        RECEIVED
    }

    /** For this time, the other resends of a client can join the first. The Java driver resends a statement only once. */
    private static final long GROUP_DELAY_MICROS = 50_000;

    private static final int RECEIPT_COUNT = 1 << 16;

    static MetadataReceiptCommand read(ByteReader reader) {
        return new MetadataReceiptCommand(
                StampedWriteCommand.readStamp(reader),
                reader.readLong(),
                MetadataReceipt.readEffect(reader),
                reader.readList(WriteReceipt::readOrigin),
                Responses.values()[reader.readByte()]);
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
        MetadataReceipt receipt = loadReceipt(workspace);
        // Its success would not prevent that of a copy which is conditional on the later version.
        // A receipt without a recent origin has no such copy, and its version may be from before a recovery of the
        // register.
        if (version < receipt.version() && receipt.origins().stream().anyMatch(this::isRecent)) {
            return encodeUnchecked(List.of());
        }
        // A group that writes nothing starts after the responses of all that may write, so it can span versions.
        if (effect == Effect.NO_OP
                || (effect == receipt.effect() && (version == receipt.version() || effect != Effect.CHANGE))) {
            return permit(workspace, receipt, timestampMicros);
        }
        // A statement that has lost its version leaves its group, so that no two wait for each other's response.
        List<WriteOrigin> others = receipt.origins().stream()
                .filter(origin -> !origin.equals(stamp.origin()) && isRecent(origin))
                .toList();
        if (others.isEmpty()) {
            return startGroup(workspace, 0, timestampMicros);
        }
        return checkPossibleCopy(workspace, receipt.withOrigins(others), timestampMicros);
    }

    private boolean isRecent(WriteOrigin origin) {
        return stamp.getTimestamp() - WriteReceipt.MAX_RESEND_DELAY_MICROS < origin.timestamp();
    }

    private byte[] checkPossibleCopy(Workspace workspace, MetadataReceipt receipt, long timestampMicros) {
        List<WriteOrigin> others = receipt.origins();
        WriteOrigin latest = Collections.max(others, Comparator.comparingLong(WriteOrigin::timestamp));
        boolean isLatest = stamp.getTimestamp() > latest.timestamp();
        int nodeId = stamp.origin().nodeId();
        // A frame that has waited for a check arrived before that resend was requested.
        if (isLatest && checkedOrigins.isEmpty() && receipt.retryNodeIds().contains(nodeId)) {
            return startGroup(workspace, GROUP_DELAY_MICROS, timestampMicros);
        }
        if (stamp.getTimestamp() == latest.timestamp()) {
            storeReceipt(workspace, receipt);
            return Refusal.DUPLICATE.encode(latest);
        }
        if (!checkedOrigins.containsAll(others)) {
            storeReceipt(workspace, receipt);
            return encodeUnchecked(others);
        }
        if (responses == Responses.POSSIBLY_LOST) {
            // The application's next attempt is compared with this one, and so is not refused for the same reason.
            storeReceipt(
                    workspace,
                    isLatest ? receipt.withOrigins(List.of()).addOrigin(stamp.origin(), version, null) : receipt);
            return Refusal.UNANSWERED.encode(latest);
        }
        // No copy is pending, and the driver may get either success first.
        if (effect == Effect.ALREADY_APPLIED) {
            return permit(workspace, receipt, timestampMicros);
        }
        if (isLatest
                && others.stream()
                        .allMatch(
                                other -> other.connectionId() == stamp.origin().connectionId())) {
            return startGroup(workspace, GROUP_DELAY_MICROS, timestampMicros);
        }
        // A driver that got the request to resend before one of those responses would resend a copy, and then abandon
        // it.
        MetadataReceipt answered = receipt.recordAnswered(timestampMicros);
        long transitMicros =
                Math.min(answered.answeredMicros() - timestampMicros, 0) + WriteStamp.MAX_REORDERING_MICROS;
        if (responses == Responses.SENT && transitMicros > 0) {
            storeReceipt(workspace, answered);
            return Writers.releaseToArray(Verdict.IN_TRANSIT.startResult().writeLong(transitMicros));
        }
        // A driver that still waits has sent another request, for which the error is right. Any other ignores it.
        if (effect == Effect.FAILURE) {
            return permit(workspace, receipt, timestampMicros);
        }
        // A lower timestamp permits no retry, because the next frame on its connection may be another abandoned copy.
        storeReceipt(workspace, isLatest ? answered.permitRetry(nodeId, version) : answered);
        return Refusal.SUPERSEDED.encode(latest);
    }

    private byte[] startGroup(Workspace workspace, long delayMicros, long timestampMicros) {
        return permit(
                workspace,
                new MetadataReceipt(version, effect, timestampMicros + delayMicros, 0, List.of(), List.of()),
                timestampMicros);
    }

    private byte[] permit(Workspace workspace, MetadataReceipt receipt, long timestampMicros) {
        storeReceipt(workspace, receipt.addOrigin(stamp.origin(), version, effect));
        long delayMicros =
                effect == Effect.NO_OP ? 0 : Math.clamp(receipt.startMicros() - timestampMicros, 0, GROUP_DELAY_MICROS);
        return Writers.releaseToArray(Verdict.PERMITTED.startResult().writeLong(delayMicros));
    }

    private static byte[] encodeUnchecked(List<WriteOrigin> origins) {
        return Writers.releaseToArray(Verdict.UNCHECKED.startResult().writeList(origins, WriteReceipt::writeOrigin));
    }

    @Override
    public byte[] encode() {
        return Writers.releaseToArray(
                StampedWriteCommand.writeStamp(Writers.takeScratch().writeByte(Commands.METADATA_RECEIPT), stamp)
                        .writeLong(version)
                        .writeByte(effect.ordinal())
                        .writeList(checkedOrigins, WriteReceipt::writeOrigin)
                        .writeByte(responses.ordinal()));
    }

    private MetadataReceipt loadReceipt(Workspace workspace) {
        byte[] stored = workspace.get(getKey());
        return stored != null && new ByteReader(stored).readLong() == stamp.hash()
                ? MetadataReceipt.read(new ByteReader(stored, Long.BYTES))
                : MetadataReceipt.ABSENT;
    }

    private void storeReceipt(Workspace workspace, MetadataReceipt receipt) {
        workspace.write(new Write.Put(
                getKey(),
                Writers.releaseToArray(receipt.write(Writers.takeScratch().writeLong(stamp.hash())))));
    }

    private byte[] getKey() {
        return WriteReceipt.getKey(Ranges.METADATA_TOKEN, Math.floorMod(stamp.hash(), RECEIPT_COUNT));
    }
}
