package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** Answers a message about a range that the sender of this one does not hold. */
public record NewerEpoch(int topologyEpoch) implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(topologyEpoch);
    }

    static NewerEpoch readFrom(ByteBuf buffer) {
        return new NewerEpoch(buffer.readInt());
    }
}
