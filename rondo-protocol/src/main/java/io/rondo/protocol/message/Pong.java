package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** The answer to {@link Ping}. It waits for any sync in progress, as a vote would. */
public record Pong(long sentMicros) implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(sentMicros);
    }

    static Pong readFrom(ByteBuf buffer) {
        return new Pong(buffer.readLong());
    }
}
