package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * What an engine knows of a contended token. Its times are relative, so passing a hint on does not renew it.
 *
 * @param weight the recent number of commands that wait for {@code token}
 * @param remainingMicros the time for which the token stays contended
 * @param homeToken that of its group, if {@code linkMicros} is positive
 * @param linkWeight the weight with which it has last joined that group
 * @param linkMicros the time for which it stays in that group
 */
public record HomeHint(long token, int weight, long remainingMicros, long homeToken, int linkWeight, long linkMicros) {
    void writeTo(ByteWriter buffer) {
        buffer.writeLong(token).writeVarint(weight).writeVarint(remainingMicros);
        buffer.writeLong(homeToken).writeVarint(linkWeight).writeVarint(linkMicros);
    }

    static HomeHint readFrom(ByteReader buffer) {
        return new HomeHint(
                buffer.readLong(),
                buffer.readVarint(),
                buffer.readVarlong(),
                buffer.readLong(),
                buffer.readVarint(),
                buffer.readVarlong());
    }
}
