package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@link ForwardedCommands}. Without entries, it only reports {@code senderIncarnation}, and whether that accepts commands.
 *
 * @param minEpoch that of the sender's last clock gap, without which the receiver would expire the rows in a result too early
 */
public record CommandResults(
        int senderIncarnation, int receiverIncarnation, boolean isAccepting, int minEpoch, List<Entry> entries)
        implements Message.Reply {
    /**
     * The fate of one command.
     *
     * @param result null if the command has failed
     * @param hasTimedOut whether a failed command may have been applied
     * @param contendedTokens the tokens of the command that the sender considers contended, in the group of {@code homeToken}
     * @param largeRowTokens those on which it has seen large rows
     */
    public record Entry(
            long sequence,
            byte @Nullable [] result,
            boolean hasTimedOut,
            long homeToken,
            long[] contendedTokens,
            long[] largeRowTokens) {}

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeVarint(senderIncarnation)
                .writeVarint(receiverIncarnation)
                .writeBoolean(isAccepting)
                .writeVarint(minEpoch);
        buffer.writeList(
                entries,
                (writer, entry) -> writer.writeVarint(entry.sequence())
                        .writeNullableBytes(entry.result())
                        .writeBoolean(entry.hasTimedOut())
                        .writeLong(entry.homeToken())
                        .writeLongs(entry.contendedTokens())
                        .writeLongs(entry.largeRowTokens()));
    }

    static CommandResults readFrom(ByteReader buffer) {
        return new CommandResults(
                buffer.readVarint(),
                buffer.readVarint(),
                buffer.readBoolean(),
                buffer.readVarint(),
                buffer.readList(reader -> new Entry(
                        reader.readVarlong(),
                        reader.readNullableBytes(),
                        reader.readBoolean(),
                        reader.readLong(),
                        reader.readLongs(),
                        reader.readLongs())));
    }
}
