package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.row.Span;
import java.util.List;

/** Asks a replica to perform a read. */
public record ForwardedRead(long readId, List<Span> spans, int epoch) implements Message.ForTokens, Message.Request {
    @Override
    public long[] tokens() {
        return new long[] {spans.getFirst().getFirstToken()};
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(readId);
        Wire.writeList(buffer, spans, RowCodec::writeSpan);
        buffer.writeInt(epoch);
    }

    static ForwardedRead readFrom(ByteBuf buffer) {
        return new ForwardedRead(buffer.readLong(), Wire.readList(buffer, RowCodec::readSpan), buffer.readInt());
    }
}
