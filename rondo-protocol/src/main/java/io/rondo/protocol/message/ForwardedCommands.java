package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.Wire;
import java.util.List;

/** Asks the preferred replica of the hot {@code token} to coordinate {@code commands}. */
public record ForwardedCommands(long requestId, long token, long schemaVersion, List<byte[]> commands)
        implements Message.ForTokens {
    @Override
    public long[] tokens() {
        return new long[] {token};
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(requestId).writeLong(token).writeLong(schemaVersion);
        Wire.writeList(buffer, commands, Wire::writeBytes);
    }

    static ForwardedCommands readFrom(ByteBuf buffer) {
        return new ForwardedCommands(
                buffer.readLong(), buffer.readLong(), buffer.readLong(), Wire.readList(buffer, Wire::readBytes));
    }
}
