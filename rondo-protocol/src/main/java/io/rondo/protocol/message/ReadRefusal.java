package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Says that a node cannot answer {@link Probe} or {@link ForwardedRead} now. */
public record ReadRefusal(long readId, int topologyEpoch) implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(readId);
        buffer.writeInt(topologyEpoch);
    }

    static ReadRefusal readFrom(ByteReader buffer) {
        return new ReadRefusal(buffer.readLong(), buffer.readInt());
    }
}
