package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.TxnId;

/**
 * Asks for the outcome of a committed transaction that predates the loss of one of its ranges.
 *
 * @param epoch at least the epoch of that loss, so that a receiver that has no outcome will never compute one
 */
public record OutcomeQuery(TxnId id, long[] tokens, int epoch) implements Message.ForTransaction {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeLongs(buffer, tokens);
        buffer.writeInt(epoch);
    }

    static OutcomeQuery readFrom(ByteBuf buffer) {
        return new OutcomeQuery(TxnCodec.readId(buffer), Wire.readLongs(buffer), buffer.readInt());
    }
}
