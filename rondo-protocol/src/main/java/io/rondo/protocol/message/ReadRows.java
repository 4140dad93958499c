package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** Asks for the rows of one token as they are just before a committed transaction. */
public record ReadRows(TxnId id, long micros, long token, Dependencies dependencies, List<Span> spans)
        implements Message.ForTransaction {
    @Override
    public long[] tokens() {
        return new long[] {token};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(micros);
        buffer.writeLong(token);
        TxnCodec.writeDependencies(buffer, dependencies);
        buffer.writeList(spans, RowCodec::writeSpan);
    }

    static ReadRows readFrom(ByteReader buffer) {
        return new ReadRows(
                TxnCodec.readId(buffer),
                buffer.readLong(),
                buffer.readLong(),
                TxnCodec.readDependencies(buffer),
                buffer.readList(RowCodec::readSpan));
    }
}
