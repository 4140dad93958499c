package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * Asks the preferred coordinator of {@code homeToken} to run commands, each at most once. The response is {@link CommandResults}.
 *
 * @param receiverIncarnation the only incarnation that may run the commands, or 0 if the sender knows none
 * @param lowestPendingSequence the sender awaits no command with a lower sequence
 * @param expiryMicros the cluster time after which the receiver refuses the commands
 */
public record ForwardedCommands(
        long homeToken,
        int senderIncarnation,
        int receiverIncarnation,
        long lowestPendingSequence,
        long expiryMicros,
        List<Entry> entries)
        implements Message.ForTokens, Message.Request {
    /** One command, whose deadline is {@code remainingMicros} away. */
    public record Entry(long sequence, long remainingMicros, long schemaVersion, byte[] command) {}

    @Override
    public long[] tokens() {
        return new long[] {homeToken};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(homeToken).writeVarint(senderIncarnation).writeVarint(receiverIncarnation);
        buffer.writeVarint(lowestPendingSequence).writeLong(expiryMicros);
        buffer.writeList(
                entries,
                (writer, entry) -> writer.writeVarint(entry.sequence())
                        .writeVarint(entry.remainingMicros())
                        .writeLong(entry.schemaVersion())
                        .writeBytes(entry.command()));
    }

    static ForwardedCommands readFrom(ByteReader buffer) {
        return new ForwardedCommands(
                buffer.readLong(),
                buffer.readVarint(),
                buffer.readVarint(),
                buffer.readVarlong(),
                buffer.readLong(),
                buffer.readList(reader ->
                        new Entry(reader.readVarlong(), reader.readVarlong(), reader.readLong(), reader.readBytes())));
    }
}
