package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Asks what a read of some tokens of one range must wait for. */
public record Probe(long readId, long firstToken, long lastToken, int epoch)
        implements Message.ForTokens, Message.Request {
    @Override
    public long[] tokens() {
        return new long[] {firstToken};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(readId);
        buffer.writeLong(firstToken);
        buffer.writeLong(lastToken);
        buffer.writeInt(epoch);
    }

    static Probe readFrom(ByteReader buffer) {
        return new Probe(buffer.readLong(), buffer.readLong(), buffer.readLong(), buffer.readInt());
    }
}
