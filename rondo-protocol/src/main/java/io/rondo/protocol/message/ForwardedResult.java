package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Page;
import java.util.List;

/** The answer to {@link ForwardedRead}. */
public record ForwardedResult(long readId, List<Page> pages, long committedMicros, long observedMicros)
        implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(readId);
        buffer.writeList(pages, RowCodec::writePage);
        buffer.writeLong(committedMicros);
        buffer.writeLong(observedMicros);
    }

    static ForwardedResult readFrom(ByteReader buffer) {
        return new ForwardedResult(
                buffer.readLong(), buffer.readList(RowCodec::readPage), buffer.readLong(), buffer.readLong());
    }
}
