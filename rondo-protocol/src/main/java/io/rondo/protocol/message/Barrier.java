package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Raises the fence of a range to {@code micros} and {@code epoch}. */
public record Barrier(int range, int epoch, long micros) implements Message.ForRange, Message.Request {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        buffer.writeLong(micros);
    }

    static Barrier readFrom(ByteReader buffer) {
        return new Barrier(buffer.readInt(), buffer.readInt(), buffer.readLong());
    }
}
