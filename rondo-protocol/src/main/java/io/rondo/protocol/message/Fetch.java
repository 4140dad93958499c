package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/** Asks for the decisions of {@code ids}, and the outcomes on {@code token} between two timestamps. */
public record Fetch(long token, List<TxnId> ids, Timestamp after, Timestamp through) implements Message.ForTokens {
    @Override
    public long[] tokens() {
        return new long[] {token};
    }

    /** Whether the request concerns anything below {@code micros}. */
    public boolean reachesBelow(long micros) {
        return (through.isAfter(after) && after.micros() < micros)
                || ids.stream().anyMatch(id -> id.micros() < micros);
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(token);
        buffer.writeList(ids, TxnCodec::writeId);
        TxnCodec.writeTimestamp(buffer, after);
        TxnCodec.writeTimestamp(buffer, through);
    }

    static Fetch readFrom(ByteReader buffer) {
        return new Fetch(
                buffer.readLong(),
                buffer.readList(TxnCodec::readId),
                TxnCodec.readTimestamp(buffer),
                TxnCodec.readTimestamp(buffer));
    }
}
