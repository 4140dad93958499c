package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Asks a replica for its transactions on {@code range}, and stops its votes on those of the sender before {@code incarnation}. */
public record Survey(int range, int epoch, int incarnation) implements Message.ForRange, Message.Request {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        buffer.writeInt(incarnation);
    }

    static Survey readFrom(ByteReader buffer) {
        return new Survey(buffer.readInt(), buffer.readInt(), buffer.readInt());
    }
}
