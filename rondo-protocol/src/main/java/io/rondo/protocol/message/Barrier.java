package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Raises the fence of a range to {@code micros} and {@code epoch}. */
public record Barrier(BarrierScope scope, long micros) implements Message.ForRange, Message.Request {

    @Override
    public int range() {
        return scope.range();
    }

    @Override
    public int epoch() {
        return scope.epoch();
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        scope.writeTo(buffer);
        buffer.writeLong(micros);
    }

    static Barrier readFrom(ByteReader buffer) {
        return new Barrier(BarrierScope.readFrom(buffer), buffer.readLong());
    }
}
