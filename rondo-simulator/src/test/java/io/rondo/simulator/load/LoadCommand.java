package io.rondo.simulator.load;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.simulator.cluster.CpuMeter;
import io.rondo.simulator.workload.TestCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A {@link TestCommand} with the length and the CPU time of a CQL command. With a request ID, it stores its result and runs once. */
final class LoadCommand implements Command {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final byte RESULT_ROW = 101;

    private final TestCommand command;
    private final boolean hasRequestId;
    private final byte[] encoded;
    private final CpuMeter cpuMeter;
    private final long[] tokens;
    private final List<Span> reads;

    private LoadCommand(TestCommand command, boolean hasRequestId, byte[] encoded, CpuMeter cpuMeter) {
        this.command = command;
        this.hasRequestId = hasRequestId;
        this.encoded = encoded;
        this.cpuMeter = cpuMeter;
        this.tokens = command.getTokens();
        this.reads = new ArrayList<>(command.getReads());
        if (hasRequestId) {
            reads.add(Span.ofKey(createResultKey()));
        }
    }

    /** The encoding is padded to {@code byteCount}. */
    static LoadCommand create(TestCommand command, boolean hasRequestId, int byteCount, CpuMeter cpuMeter) {
        byte[] content = command.encode();
        ByteBuffer buffer = ByteBuffer.allocate(Math.max(byteCount, HEADER_BYTES + content.length))
                .put((byte) (hasRequestId ? 1 : 0))
                .putInt(content.length)
                .put(content);
        return new LoadCommand(command, hasRequestId, buffer.array(), cpuMeter);
    }

    static LoadCommand decode(byte[] encoded, CpuMeter cpuMeter) {
        cpuMeter.chargeWork(CpuMeter.Work.COMMAND_DECODING, 1);
        int end = HEADER_BYTES + ByteBuffer.wrap(encoded).getInt(1);
        return new LoadCommand(
                TestCommand.decode(Arrays.copyOfRange(encoded, HEADER_BYTES, end)), encoded[0] == 1, encoded, cpuMeter);
    }

    @Override
    public long[] getTokens() {
        return tokens;
    }

    @Override
    public List<Span> getReads() {
        return reads;
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        cpuMeter.chargeWork(
                CpuMeter.Work.STATEMENT_EXECUTION, command.statements().size());
        byte[] storedResult = hasRequestId ? workspace.get(createResultKey()) : null;
        if (storedResult != null) {
            return storedResult;
        }
        byte[] result = command.execute(workspace, timestampMicros);
        if (hasRequestId) {
            workspace.write(new Write.Put(createResultKey(), result));
        }
        return result;
    }

    @Override
    public boolean isIdempotent() {
        return hasRequestId;
    }

    @Override
    public boolean addsData() {
        return true;
    }

    @Override
    public byte[] encode() {
        return encoded;
    }

    private byte[] createResultKey() {
        return ByteBuffer.wrap(Keys.allocate(tokens[0], 1 + Integer.BYTES))
                .put(Keys.TOKEN_LENGTH, RESULT_ROW)
                .putInt(Keys.TOKEN_LENGTH + 1, command.id())
                .array();
    }
}
