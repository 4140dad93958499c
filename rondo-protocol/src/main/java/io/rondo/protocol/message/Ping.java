package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** Measures whether and how fast the event loop that would own {@code range} answers. */
public record Ping(int range, long sentMicros) implements Message.ForRange {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(range);
        buffer.writeLong(sentMicros);
    }

    static Ping readFrom(ByteBuf buffer) {
        return new Ping(buffer.readInt(), buffer.readLong());
    }
}
