package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.CrashVector;

/** The answer to a {@link CrashVectorEnvelope}: the sender counts no reply of an incarnation that precedes {@code vector}. */
public record CrashVectorAck(CrashVector vector) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        vector.writeTo(buffer);
    }

    static CrashVectorAck readFrom(ByteReader buffer) {
        return new CrashVectorAck(CrashVector.readFrom(buffer));
    }
}
