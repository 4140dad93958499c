package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Answers a message about a range that the sender of this one does not hold. */
public record NewerEpoch(int topologyEpoch) implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(topologyEpoch);
    }

    static NewerEpoch readFrom(ByteReader buffer) {
        return new NewerEpoch(buffer.readInt());
    }
}
