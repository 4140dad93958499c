package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** The answer to an {@link OutcomeQuery} of an engine that holds {@code tokens} and knows of no execution. */
public record NoOutcome(TxnId id, long[] tokens) implements Message.Reply, Message.Durable {

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
    }

    static NoOutcome readFrom(ByteReader buffer) {
        return new NoOutcome(TxnCodec.readId(buffer), buffer.readLongs());
    }
}
