package io.rondo.membership.message;

import io.netty.buffer.ByteBuf;

/** Continuous time has been {@code lagMicros} or more behind calendar time since the cluster time {@code sinceMicros}. */
public record LagLevel(long sinceMicros, long lagMicros) {
    public static LagLevel readFrom(ByteBuf buffer) {
        return new LagLevel(buffer.readLong(), buffer.readLong());
    }

    public static void writeTo(ByteBuf buffer, LagLevel level) {
        buffer.writeLong(level.sinceMicros).writeLong(level.lagMicros);
    }
}
