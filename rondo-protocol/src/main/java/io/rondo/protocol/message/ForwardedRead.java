package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Span;
import java.util.List;

/** Asks a replica to perform a read. */
public record ForwardedRead(long readId, List<Span> spans, int epoch) implements Message.ForTokens, Message.Request {
    @Override
    public long[] tokens() {
        return new long[] {spans.getFirst().getFirstToken()};
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(readId);
        buffer.writeList(spans, RowCodec::writeSpan);
        buffer.writeInt(epoch);
    }

    static ForwardedRead readFrom(ByteReader buffer) {
        return new ForwardedRead(buffer.readLong(), buffer.readList(RowCodec::readSpan), buffer.readInt());
    }
}
