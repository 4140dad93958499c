package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * Precedes the {@link Pong} of an overloaded replica. The receiver starts no request there on a range that it does not
 * replicate, until a later ping is answered without this message. It sends that ping after {@code delayMicros}.
 */
public record Backoff(long delayMicros) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(delayMicros);
    }

    static Backoff readFrom(ByteReader buffer) {
        return new Backoff(buffer.readLong());
    }
}
