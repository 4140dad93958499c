package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/**
 * Asks for the outcome of a committed transaction that predates the loss of one of its ranges.
 *
 * @param epoch at least the epoch of that loss, so that a receiver that has no outcome will never compute one
 */
public record OutcomeQuery(TxnId id, long[] tokens, int epoch) implements Message.ForTransaction {

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
        buffer.writeInt(epoch);
    }

    static OutcomeQuery readFrom(ByteReader buffer) {
        return new OutcomeQuery(TxnCodec.readId(buffer), buffer.readLongs(), buffer.readInt());
    }
}
