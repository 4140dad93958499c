package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settles the status of a request in one token. If the request has not run, it is fenced off as aborted. The answer is
 * stored apart from the outcome, where it never expires.
 */
public record StatusCommand(long token, RequestGuard guard, AbortScope abortScope, long schemaVersion)
        implements Command {
    /** Whose requests an abort stops. The ordinal is encoded. */
    public enum AbortScope {
        /** As {@link #EVERY_ROLE}, unless the role has an abort of the scope {@link #OWNER} already. For releases before 0.8.0. */
        EVERY_ROLE_IF_FIRST,
        /** Those of the querying role, and those on tables that it may modify. */
        OWNER,
        EVERY_ROLE
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public long[] getTokens() {
        return guard.extendTokens(new long[] {token});
    }

    @Override
    public List<Span> getReads() {
        List<Span> reads = new ArrayList<>(List.of(Span.ofKey(guard.id().getStatusKey(token))));
        guard.addReads(new long[] {token}, reads);
        return reads;
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        try {
            Status status = settleStatus(workspace, timestampMicros);
            return status == null ? CommandResult.encodeUnproven() : CommandResult.encodeStatus(status);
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
        ByteWriter writer = Writers.create(32);
        if (guard.proof() == RequestGuard.Proof.AGE_BEFORE_UPGRADE) {
            writer.writeByte(RetiredCommands.STATUS)
                    .writeLong(token)
                    .writeRaw(guard.id().uuid());
        } else {
            RequestGuard.write(guard, writer.writeByte(Commands.STATUS).writeLong(token));
            if (abortScope != AbortScope.EVERY_ROLE_IF_FIRST) {
                writer.writeByte(abortScope.ordinal());
            }
        }
        return writer.toArray();
    }

    static StatusCommand read(ByteReader reader) {
        return new StatusCommand(
                reader.readLong(),
                requireNonNull(RequestGuard.read(reader)),
                reader.getRemaining() > 0 ? AbortScope.values()[reader.readByte()] : AbortScope.EVERY_ROLE_IF_FIRST,
                ANY_SCHEMA_VERSION);
    }

    private @Nullable Status settleStatus(Workspace workspace, long timestampMicros) {
        byte[] statusKey = guard.id().getStatusKey(token);
        List<OwnedOutcome> reported = OwnedOutcome.readRow(workspace, statusKey);
        OwnedOutcome entry = guard.settleStatus(workspace, timestampMicros, token, reported, abortScope);
        if (entry == null) {
            return null;
        }
        Status status = entry.outcome().status();
        if (!reported.contains(entry)) {
            new OwnedOutcome(entry.owner(), new Outcome(status, Fingerprint.NONE, new byte[0]))
                    .appendTo(workspace, List.of(statusKey));
        }
        return status;
    }
}
