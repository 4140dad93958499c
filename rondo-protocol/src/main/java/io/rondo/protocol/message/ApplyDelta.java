package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.DeltaCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;

/** The {@link Apply} of a single-token transaction, for a replica that has voted and so knows the definition. */
public record ApplyDelta(TxnId id, long[] tokens, byte[] delta) implements Message.ForTransaction {

    public Apply decode(Definition definition) {
        return new Apply(DeltaCodec.readPart(new ByteReader(delta), definition), delta);
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens).writeBytes(delta);
    }

    static ApplyDelta readFrom(ByteReader buffer) {
        return new ApplyDelta(TxnCodec.readId(buffer), buffer.readLongs(), buffer.readBytes());
    }
}
