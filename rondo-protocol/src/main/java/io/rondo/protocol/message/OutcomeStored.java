package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** The response to {@link StoreOutcome}. */
public record OutcomeStored(TxnId id, long[] tokens) implements Message.Reply, Message.Durable, Message.Counted {

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
    }

    static OutcomeStored readFrom(ByteReader buffer) {
        return new OutcomeStored(TxnCodec.readId(buffer), buffer.readLongs());
    }
}
