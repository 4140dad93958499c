package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import org.jspecify.annotations.Nullable;

/** Proposes a decision. Only an invalidation may lack the definition. */
public record Accept(
        TxnId id, long[] tokens, Acceptance value, @Nullable Definition definition)
        implements Message.ForTransaction, Message.Request {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeLongs(buffer, tokens);
        TxnCodec.writeAcceptance(buffer, value);
        Wire.writeNullable(buffer, definition, TxnCodec::writeDefinition);
    }

    static Accept readFrom(ByteBuf buffer) {
        return new Accept(
                TxnCodec.readId(buffer),
                Wire.readLongs(buffer),
                TxnCodec.readAcceptance(buffer),
                Wire.readNullable(buffer, TxnCodec::readDefinition));
    }
}
