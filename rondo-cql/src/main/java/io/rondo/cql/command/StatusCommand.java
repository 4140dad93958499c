package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.List;

/**
 * Settles the status of a request in one token. If the request has not run, it is fenced off as aborted. The answer is
 * stored apart from the outcome, where it never expires.
 */
public record StatusCommand(long token, RequestId requestId) implements Command {
    @Override
    public long[] getTokens() {
        return new long[] {token};
    }

    @Override
    public List<Span> getReads() {
        return List.of(Span.ofKey(requestId.getOutcomeKey(token)), Span.ofKey(requestId.getStatusKey(token)));
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        try {
            return CommandResult.encodeStatus(settleStatus(workspace, timestampMicros));
        } catch (CqlException e) {
            return CommandResult.encodeError(e);
        }
    }

    /** A lost node may have reported the status, which must then stay final. */
    @Override
    public void recordLoss(Workspace workspace, long retainedToken, long timestampMicros) {
        execute(workspace, timestampMicros);
    }

    @Override
    public byte[] encode() {
        return new ByteWriter(32)
                .writeByte(Commands.STATUS)
                .writeLong(token)
                .writeRaw(requestId.uuid())
                .toArray();
    }

    static StatusCommand read(ByteReader reader) {
        return new StatusCommand(reader.readLong(), new RequestId(reader.readRaw(RequestId.LENGTH)));
    }

    private Status settleStatus(Workspace workspace, long timestampMicros) {
        byte[] statusKey = requestId.getStatusKey(token);
        byte[] reported = workspace.get(statusKey);
        if (reported != null) {
            return Outcome.decode(reported).status();
        }
        requestId.checkTime(timestampMicros);
        byte[] outcomeKey = requestId.getOutcomeKey(token);
        byte[] outcome = workspace.get(outcomeKey);
        Status status = outcome == null
                ? Status.ABORTED
                : requestId.decodeOutcome(outcome).status();
        if (outcome == null) {
            requestId.checkAbsenceIsProof(workspace, token);
            // A late copy of the request finds this until it expires, and is refused for its age from then on.
            workspace.write(new Write.Put(outcomeKey, Outcome.ABORTED.encode()));
        }
        workspace.write(new Write.Put(statusKey, new Outcome(status, 0, new byte[0]).encode()));
        return status;
    }
}
