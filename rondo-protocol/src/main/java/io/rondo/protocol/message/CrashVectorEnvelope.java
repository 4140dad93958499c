package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.CrashVector;

/** A {@link Message.Counted} message with the sender's {@code vector}, which the receiver has not acknowledged. */
public record CrashVectorEnvelope(CrashVector vector, Message content) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        vector.writeTo(buffer);
        MessageCodec.encode(content, buffer);
    }

    static CrashVectorEnvelope readFrom(ByteReader buffer) {
        return new CrashVectorEnvelope(CrashVector.readFrom(buffer), MessageCodec.decode(buffer));
    }
}
