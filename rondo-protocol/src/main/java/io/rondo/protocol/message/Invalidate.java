package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.TxnId;

/** The decision that a transaction never commits. */
public record Invalidate(TxnId id, long[] tokens) implements Message.ForTransaction {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeLongs(buffer, tokens);
    }

    static Invalidate readFrom(ByteBuf buffer) {
        return new Invalidate(TxnCodec.readId(buffer), Wire.readLongs(buffer));
    }
}
