package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Sent by an overloaded replica of release 0.6.0, and ignored. {@link Pong#credit} has replaced it. */
public record Backoff(long delayMicros) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(delayMicros);
    }

    static Backoff readFrom(ByteReader buffer) {
        return new Backoff(buffer.readLong());
    }
}
