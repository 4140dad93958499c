package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** Asks what a read of some tokens of one range must wait for. */
public record Probe(long readId, long firstToken, long lastToken, int epoch)
        implements Message.ForTokens, Message.Request {
    @Override
    public long[] tokens() {
        return new long[] {firstToken};
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(readId);
        buffer.writeLong(firstToken);
        buffer.writeLong(lastToken);
        buffer.writeInt(epoch);
    }

    static Probe readFrom(ByteBuf buffer) {
        return new Probe(buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readInt());
    }
}
