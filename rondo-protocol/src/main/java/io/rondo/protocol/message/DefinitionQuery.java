package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** Answers a message whose definition is a reference that the receiver cannot resolve. {@code token} is one of the transaction's. */
public record DefinitionQuery(TxnId id, long token) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(token);
    }

    static DefinitionQuery readFrom(ByteReader buffer) {
        return new DefinitionQuery(TxnCodec.readId(buffer), buffer.readLong());
    }
}
