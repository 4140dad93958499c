package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** Stands for the {@link StoreOutcome} of a sliced transaction at a replica of its anchor that has accepted the outcome. */
public record OutcomeDecided(TxnId id, long anchorToken) implements Message.ForTransaction {
    @Override
    public long[] tokens() {
        return new long[] {anchorToken};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(anchorToken);
    }

    static OutcomeDecided readFrom(ByteReader buffer) {
        return new OutcomeDecided(TxnCodec.readId(buffer), buffer.readLong());
    }
}
