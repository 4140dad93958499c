package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** Says that a node cannot answer {@link Probe} or {@link ForwardedRead} now. */
public record ReadRefusal(long readId, int topologyEpoch) implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(readId);
        buffer.writeInt(topologyEpoch);
    }

    static ReadRefusal readFrom(ByteBuf buffer) {
        return new ReadRefusal(buffer.readLong(), buffer.readInt());
    }
}
