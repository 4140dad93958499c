package io.rondo.membership.message;

import io.netty.buffer.ByteBuf;

/** The lag of continuous time behind calendar time had decreased to {@code lagMicros} at {@code clusterMicros}. */
public record LagDecrease(long clusterMicros, long lagMicros) {
    public static LagDecrease readFrom(ByteBuf buffer) {
        return new LagDecrease(buffer.readLong(), buffer.readLong());
    }

    public static void writeTo(ByteBuf buffer, LagDecrease decrease) {
        buffer.writeLong(decrease.clusterMicros).writeLong(decrease.lagMicros);
    }
}
