package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.TxnId;

/** The answer to an {@link OutcomeQuery} of an engine that holds {@code tokens} and knows of no execution. */
public record NoOutcome(TxnId id, long[] tokens) implements Message.Reply, Message.Durable {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeLongs(buffer, tokens);
    }

    static NoOutcome readFrom(ByteBuf buffer) {
        return new NoOutcome(TxnCodec.readId(buffer), Wire.readLongs(buffer));
    }
}
