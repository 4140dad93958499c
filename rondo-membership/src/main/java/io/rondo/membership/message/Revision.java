package io.rondo.membership.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.Wire;

/**
 * A committed change to a register.
 *
 * @param baseVersion the version to which {@code patch} applies. Version 0 is empty, so its patches are whole values.
 */
public record Revision(long baseVersion, long version, byte[] patch) {
    public static Revision readFrom(ByteBuf buffer) {
        return new Revision(Wire.readVarint(buffer), Wire.readVarint(buffer), Wire.readBytes(buffer));
    }

    public void writeTo(ByteBuf buffer) {
        Wire.writeVarint(buffer, baseVersion);
        Wire.writeVarint(buffer, version);
        Wire.writeBytes(buffer, patch);
    }

    public boolean isSnapshot() {
        return baseVersion == 0;
    }
}
