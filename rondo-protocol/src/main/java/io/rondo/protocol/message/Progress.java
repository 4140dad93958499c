package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** Reports how far the sender is complete. */
public record Progress(int range, int epoch, long completeMicros, long watermarkMicros, boolean isReplyExpected)
        implements Message.ForRange, Message.Durable {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        buffer.writeLong(completeMicros);
        buffer.writeLong(watermarkMicros);
        buffer.writeBoolean(isReplyExpected);
    }

    static Progress readFrom(ByteBuf buffer) {
        return new Progress(
                buffer.readInt(), buffer.readInt(), buffer.readLong(), buffer.readLong(), buffer.readBoolean());
    }
}
