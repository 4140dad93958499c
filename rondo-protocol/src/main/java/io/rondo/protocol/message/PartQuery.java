package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/**
 * Asks a replica of the anchor what became of a sliced transaction on {@code token}. The response is {@link StoreParts}, {@link Invalidate}
 * or {@link AnchorFinished}, once the anchor has decided.
 */
public record PartQuery(TxnId id, long anchorToken, long token) implements Message.ForTransaction {
    @Override
    public long[] tokens() {
        return new long[] {anchorToken};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(anchorToken).writeLong(token);
    }

    static PartQuery readFrom(ByteReader buffer) {
        return new PartQuery(TxnCodec.readId(buffer), buffer.readLong(), buffer.readLong());
    }
}
