package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.Wire;
import java.util.List;

/**
 * The answer to {@link ForwardedCommands}.
 *
 * @param failures for each command, 0 or one more than the ordinal of its failure
 */
public record ForwardedAnswers(long requestId, byte[] failures, List<byte[]> results) implements Message.Reply {
    @Override
    public void writeTo(ByteBuf buffer) {
        Wire.writeBytes(buffer.writeLong(requestId), failures);
        Wire.writeList(buffer, results, Wire::writeBytes);
    }

    static ForwardedAnswers readFrom(ByteBuf buffer) {
        return new ForwardedAnswers(buffer.readLong(), Wire.readBytes(buffer), Wire.readList(buffer, Wire::readBytes));
    }
}
