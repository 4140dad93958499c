package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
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
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(token);
        Wire.writeList(buffer, ids, TxnCodec::writeId);
        TxnCodec.writeTimestamp(buffer, after);
        TxnCodec.writeTimestamp(buffer, through);
    }

    static Fetch readFrom(ByteBuf buffer) {
        return new Fetch(
                buffer.readLong(),
                Wire.readList(buffer, TxnCodec::readId),
                TxnCodec.readTimestamp(buffer),
                TxnCodec.readTimestamp(buffer));
    }
}
