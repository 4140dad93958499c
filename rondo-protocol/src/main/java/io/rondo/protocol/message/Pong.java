package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** The answer to {@link Ping}. It waits for any sync in progress, as a vote would. */
public record Pong(long sentMicros) implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(sentMicros);
    }

    static Pong readFrom(ByteReader buffer) {
        return new Pong(buffer.readLong());
    }
}
