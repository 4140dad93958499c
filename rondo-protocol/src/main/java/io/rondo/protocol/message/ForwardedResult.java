package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.row.Page;
import java.util.List;

/** The answer to {@link ForwardedRead}. */
public record ForwardedResult(long readId, List<Page> pages, long committedMicros, long observedMicros)
        implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(readId);
        Wire.writeList(buffer, pages, RowCodec::writePage);
        buffer.writeLong(committedMicros);
        buffer.writeLong(observedMicros);
    }

    static ForwardedResult readFrom(ByteBuf buffer) {
        return new ForwardedResult(
                buffer.readLong(), Wire.readList(buffer, RowCodec::readPage), buffer.readLong(), buffer.readLong());
    }
}
