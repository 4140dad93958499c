package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Says that a node cannot serve {@link CatchUpRequest} now. */
public record CatchUpRefusal(long sessionId) implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(sessionId);
    }

    static CatchUpRefusal readFrom(ByteReader buffer) {
        return new CatchUpRefusal(buffer.readLong());
    }
}
