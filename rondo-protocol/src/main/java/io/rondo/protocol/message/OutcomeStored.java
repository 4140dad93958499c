package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.TxnId;

/** The response to {@link StoreOutcome}. */
public record OutcomeStored(TxnId id, long[] tokens) implements Message.Reply, Message.Durable {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeLongs(buffer, tokens);
    }

    static OutcomeStored readFrom(ByteBuf buffer) {
        return new OutcomeStored(TxnCodec.readId(buffer), Wire.readLongs(buffer));
    }
}
