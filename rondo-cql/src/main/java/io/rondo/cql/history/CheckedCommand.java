package io.rondo.cql.history;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs a write and adds it to the {@link WriteHistory}, unless a {@link Suspicion} stops it. Its result may be a {@link Finding}. */
public final class CheckedCommand implements Command {
    public static final int TAG = 24;

    /** The command that nodes of release 0.7.0 can execute. See {@link #hasRelease07Rules}. */
    public static final int RELEASE_07_TAG = 22;

    /** The head and the tail. */
    private static final int READS_PER_HISTORY = 2;

    private final CheckableWrite write;
    private final WriteIdentity identity;
    private final Waiver waiver;

    /** One for each history. */
    private final List<Confirmation> confirmations;

    private final byte[] encoded;

    /** Those of the write, those of the deleted rows, and last those of the histories. */
    private final List<Span> reads;

    private final int rowReadCount;

    private CheckedCommand(
            CheckableWrite write,
            WriteIdentity identity,
            Waiver waiver,
            List<Confirmation> confirmations,
            byte[] encoded) {
        this.confirmations = confirmations;
        this.write = write;
        this.identity = identity;
        this.waiver = waiver;
        this.encoded = encoded;
        List<Span> writeReads = write.getCommand().getReads();
        reads = new ArrayList<>(writeReads.size() + READS_PER_HISTORY);
        for (int index = 0; index < writeReads.size(); index++) {
            reads.add(writeReads.get(index));
        }
        if (waiver.readsDeletedRows() && !write.hasConditions()) {
            reads.addAll(write.getDeletedSpans());
        }
        rowReadCount = reads.size();
        for (int index = 0; index < getHistoryCount(); index++) {
            byte[] headKey = WriteHistory.createHeadKey(getTokens()[index]);
            reads.add(Span.ofKey(headKey));
            reads.add(Span.ofKey(WriteHistory.createTailKey(headKey)));
        }
    }

    public static CheckedCommand create(
            int tag, CheckableWrite write, WriteIdentity identity, Waiver waiver, List<Confirmation> confirmations) {
        ByteWriter writer = Writers.takeScratch().writeByte(tag);
        identity.write(writer);
        waiver.write(writer);
        writer.writeList(confirmations, (output, confirmation) -> confirmation.write(output));
        write.writeCommand(writer);
        return new CheckedCommand(write, identity, waiver, confirmations, Writers.releaseToArray(writer));
    }

    /** Continues after the tag of {@code encoded}. */
    public static CheckedCommand read(
            ByteReader reader, byte[] encoded, Function<byte[], CheckableWrite> writeDecoder) {
        WriteIdentity identity = WriteIdentity.read(reader);
        Waiver waiver = Waiver.read(reader);
        List<Confirmation> confirmations = reader.readList(Confirmation::read);
        return new CheckedCommand(
                writeDecoder.apply(reader.readRaw(reader.getRemaining())), identity, waiver, confirmations, encoded);
    }

    public CheckableWrite getWrite() {
        return write;
    }

    /** Whether it must execute exactly as in release 0.7.0, which trusts hashes and has no {@link TimestampHorizon}. */
    boolean hasRelease07Rules() {
        return encoded[0] == RELEASE_07_TAG;
    }

    WriteIdentity getIdentity() {
        return identity;
    }

    Waiver getWaiver() {
        return waiver;
    }

    /** The number of leading {@link #getReads} that are on tables. */
    int getRowReadCount() {
        return rowReadCount;
    }

    int getHistoryCount() {
        return confirmations.size();
    }

    Confirmation getConfirmation(int historyIndex) {
        return confirmations.get(historyIndex);
    }

    WriteHistory loadHistory(int historyIndex, Workspace workspace, long nowMicros) {
        int readIndex = rowReadCount + READS_PER_HISTORY * historyIndex;
        return new WriteHistory(
                workspace,
                reads.get(readIndex).start(),
                reads.get(readIndex + 1).start(),
                nowMicros,
                identity.driverTimestamp(),
                hasRelease07Rules());
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        return new CopyCheck(this, workspace, timestampMicros).executeWrite();
    }

    @Override
    public List<Span> getReads() {
        return reads;
    }

    @Override
    public byte[] encode() {
        return encoded;
    }

    @Override
    public long[] getTokens() {
        return write.getCommand().getTokens();
    }

    @Override
    public long getSchemaVersion() {
        return write.getCommand().getSchemaVersion();
    }

    @Override
    public boolean readsOnDemand() {
        return write.getCommand().readsOnDemand()
                && rowReadCount == write.getCommand().getReads().size();
    }

    @Override
    public boolean startsTtl() {
        return write.getCommand().startsTtl();
    }

    @Override
    public boolean addsData() {
        return write.getCommand().addsData();
    }

    @Override
    public long getMaxInputBytes() {
        return write.getCommand().getMaxInputBytes();
    }

    @Override
    public byte[] getOversizedResult(Workspace workspace, long timestampMicros) {
        return write.getCommand().getOversizedResult(workspace, timestampMicros);
    }
}
