package io.rondo.cql.command;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * A read or a reclamation with a limit on its input. Above it, the command does nothing, and its result is empty.
 *
 * @param maxInputBytes may be below {@code Settings.maxInputBytes} if {@code command} is read-only. That runs before the writes of
 *     its transaction, so it can count the same rows as the engine.
 */
record BoundedCommand(Command command, int maxInputBytes) implements Command {
    static BoundedCommand read(ByteReader reader) {
        return new BoundedCommand(Commands.decode(reader.readBytes()), reader.readVarint());
    }

    @Override
    public long[] getTokens() {
        return command.getTokens();
    }

    @Override
    public List<Span> getReads() {
        return command.getReads();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        boolean isOversized = isReadOnly()
                && getReads().stream()
                                .mapToLong(span -> workspace.scan(span).byteCount())
                                .sum()
                        > maxInputBytes;
        return isOversized
                ? getOversizedResult(workspace, timestampMicros)
                : command.execute(workspace, timestampMicros);
    }

    @Override
    public long getMaxInputBytes() {
        return maxInputBytes;
    }

    @Override
    public boolean isReadOnly() {
        return command.isReadOnly();
    }

    @Override
    public byte[] encode() {
        return Writers.create(128)
                .writeByte(Commands.BOUNDED)
                .writeBytes(command.encode())
                .writeVarint(maxInputBytes)
                .toArray();
    }
}
