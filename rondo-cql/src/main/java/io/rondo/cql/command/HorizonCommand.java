package io.rondo.cql.command;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.horizon.Horizon;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;

/**
 * Adds times to the {@link Horizon} of a range, which lets its replicas remove the outcomes of those times. It ignores those that are not
 * past retention at its commit timestamp, so a sender with a wrong clock does no harm.
 */
public record HorizonCommand(long horizonToken, Horizon addedTimes) implements Command {
    @Override
    public long[] getTokens() {
        return new long[] {horizonToken};
    }

    @Override
    public List<Span> getReads() {
        return List.of(Span.ofKey(Horizon.getKey(horizonToken)));
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        byte[] key = Horizon.getKey(horizonToken);
        Horizon stored = Horizon.decode(workspace.get(key));
        Horizon extended = stored.merge(
                addedTimes.selectBefore(RequestId.getFirstRetainedMillis(Timestamp.toClusterMicros(timestampMicros))));
        if (!extended.equals(stored)) {
            workspace.write(new Write.Put(key, extended.encode()));
        }
        return CommandResult.encodeStatus(Status.APPLIED);
    }

    @Override
    public byte[] encode() {
        return Writers.create(64)
                .writeByte(Commands.HORIZON)
                .writeLong(horizonToken)
                .writeBytes(addedTimes.encode())
                .toArray();
    }

    static HorizonCommand read(ByteReader reader) {
        return new HorizonCommand(reader.readLong(), Horizon.decode(reader.readBytes()));
    }
}
