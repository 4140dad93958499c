package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/**
 * Answers a {@link PartQuery} if the anchor no longer has the outcome. Either a majority of each token that the outcome includes has stored
 * its part, or the transaction is invalid.
 */
public record AnchorFinished(TxnId id, long token) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(token);
    }

    static AnchorFinished readFrom(ByteReader buffer) {
        return new AnchorFinished(TxnCodec.readId(buffer), buffer.readLong());
    }
}
