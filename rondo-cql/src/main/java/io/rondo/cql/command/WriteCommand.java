package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import io.rondo.cql.row.Limits;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link WriteProgram}; with a request ID, at most once. Its result is a {@link CommandResult}. */
public final class WriteCommand implements Command {
    /** Above this size of all its copies together, a result is stored only in the first token. */
    private static final int MAX_COPIED_RESULT_BYTES = 256 << 10;

    private final long[] tokens;
    private final @Nullable RequestId requestId;
    private final long fingerprint;
    private final WriteProgram program;
    private final long schemaVersion;
    private final byte[] encoded;

    /** The keys of the program's rows, then the outcome key of each token. */
    private final List<Span> reads;

    private WriteCommand(
            long[] tokens,
            @Nullable RequestId requestId,
            long fingerprint,
            WriteProgram program,
            long schemaVersion,
            byte[] encoded) {
        this.tokens = tokens;
        this.requestId = requestId;
        this.fingerprint = fingerprint;
        this.program = program;
        this.schemaVersion = schemaVersion;
        this.encoded = encoded;
        reads = new ArrayList<>(program.rows().size() + tokens.length);
        for (RowTarget row : program.rows()) {
            reads.add(Span.ofKey(row.key()));
        }
        if (requestId != null) {
            for (long token : tokens) {
                reads.add(Span.ofKey(requestId.getOutcomeKey(token)));
            }
        }
        reads.addAll(program.selection().spans());
    }

    /**
     * Creates a command, and refuses one above the size limit.
     *
     * @param fingerprint equal for two requests if they have the same statement and values
     * @param expectedLength the initial capacity of the encoding buffer
     */
    public static WriteCommand create(
            long[] tokens,
            @Nullable RequestId requestId,
            long fingerprint,
            WriteProgram program,
            long schemaVersion,
            int expectedLength) {
        ByteWriter writer =
                new ByteWriter(expectedLength).writeByte(Commands.WRITE).writeVarint(tokens.length);
        for (long token : tokens) {
            writer.writeLong(token);
        }
        writer.writeBoolean(requestId != null);
        if (requestId != null) {
            writer.writeRaw(requestId.uuid()).writeLong(fingerprint);
        }
        program.write(writer);
        Limits.check("size in bytes of the request", writer.getLength(), Limits.MAX_REQUEST_BYTES);
        return new WriteCommand(tokens, requestId, fingerprint, program, schemaVersion, writer.toArray());
    }

    static WriteCommand read(ByteReader reader, byte[] encoded) {
        long[] tokens = new long[reader.readCount()];
        Arrays.setAll(tokens, index -> reader.readLong());
        RequestId requestId = reader.readBoolean() ? new RequestId(reader.readRaw(RequestId.LENGTH)) : null;
        long fingerprint = requestId == null ? 0 : reader.readLong();
        return new WriteCommand(tokens, requestId, fingerprint, WriteProgram.read(reader), ANY_SCHEMA_VERSION, encoded);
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
    public byte[] encode() {
        return encoded;
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        if (requestId == null) {
            return program.run(workspace, timestampMicros);
        }
        try {
            requestId.checkTime(timestampMicros);
            for (int index = 0; index < tokens.length; index++) {
                byte[] stored = workspace.get(getOutcomeKey(index));
                if (stored != null) {
                    return getFirstResult(requestId.decodeOutcome(stored));
                }
            }
            for (long token : tokens) {
                requestId.checkAbsenceIsProof(workspace, token);
            }
        } catch (CqlException e) {
            return CommandResult.encodeError(e);
        }
        byte[] result = program.run(workspace, timestampMicros);
        Status status = CommandResult.isApplied(result) ? Status.APPLIED : Status.NOT_APPLIED;
        byte[] outcome = new Outcome(status, fingerprint, result).encode();
        byte[] copy = (long) result.length * tokens.length <= MAX_COPIED_RESULT_BYTES
                ? outcome
                : new Outcome(status, fingerprint, new byte[0]).encode();
        for (int index = 0; index < tokens.length; index++) {
            workspace.write(new Write.Put(getOutcomeKey(index), index == 0 ? outcome : copy));
        }
        return result;
    }

    @Override
    public void recordLoss(Workspace workspace, long token, long timestampMicros) {
        if (requestId != null && workspace.get(requestId.getOutcomeKey(token)) == null) {
            workspace.write(new Write.Put(requestId.getOutcomeKey(token), Outcome.UNKNOWN.encode()));
        }
    }

    private byte[] getOutcomeKey(int tokenIndex) {
        return reads.get(program.rows().size() + tokenIndex).start();
    }

    private byte[] getFirstResult(Outcome outcome) {
        if (outcome.status() == Status.ABORTED) {
            throw invalid("Request " + requestId + " was ABORTED by a status query and is never applied");
        }
        if (outcome.fingerprint() != fingerprint) {
            // Clients match this text.
            throw invalid(
                    "Request ID " + requestId + " was already used for a different statement or different values");
        }
        if (outcome.result().length == 0) {
            throw invalid("Request " + requestId + " has the status " + outcome.status()
                    + ", but its rows were lost in a recovery with data loss");
        }
        return outcome.result();
    }
}
