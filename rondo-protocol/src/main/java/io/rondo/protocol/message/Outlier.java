package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Precedes the {@link Pong} of {@code sentMicros} if the receiver responds far later than the sender's other peers. */
public record Outlier(long sentMicros) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(sentMicros);
    }

    static Outlier readFrom(ByteReader buffer) {
        return new Outlier(buffer.readLong());
    }
}
