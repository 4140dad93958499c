package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** Asks the coordinator of {@code id}, which is awaited on {@code token}, for its {@link ProposalStatus}. */
public record ProposalQuery(TxnId id, long token, long sentMicros) implements Message.ForTokens {
    @Override
    public long[] tokens() {
        return new long[] {token};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(token).writeLong(sentMicros);
    }

    static ProposalQuery readFrom(ByteReader buffer) {
        return new ProposalQuery(TxnCodec.readId(buffer), buffer.readLong(), buffer.readLong());
    }
}
