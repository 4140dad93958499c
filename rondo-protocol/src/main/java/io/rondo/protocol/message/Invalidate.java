package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** The decision that a transaction never commits. For a {@linkplain TxnId#isSliced sliced} one, it holds only on {@code tokens}. */
public record Invalidate(TxnId id, long[] tokens) implements Message.Sliceable, Message.Counted {

    @Override
    public Invalidate select(int[] indexes) {
        return new Invalidate(id, selectTokens(indexes));
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
    }

    static Invalidate readFrom(ByteReader buffer) {
        return new Invalidate(TxnCodec.readId(buffer), buffer.readLongs());
    }
}
