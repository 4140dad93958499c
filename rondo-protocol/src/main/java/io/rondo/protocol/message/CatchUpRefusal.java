package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** Says that a node cannot serve {@link CatchUpRequest} now. */
public record CatchUpRefusal(long sessionId) implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(sessionId);
    }

    static CatchUpRefusal readFrom(ByteBuf buffer) {
        return new CatchUpRefusal(buffer.readLong());
    }
}
