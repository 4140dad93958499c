package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Measures whether and how fast the event loop that would own {@code range} answers. */
public record Ping(int range, long sentMicros) implements Message {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeLong(sentMicros);
    }

    static Ping readFrom(ByteReader buffer) {
        return new Ping(buffer.readInt(), buffer.readLong());
    }
}
