package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@link ForwardedRead}.
 *
 * @param frontier at {@code committedMicros}, whose complement then precedes it on the wire.
 */
public record ForwardedResult(
        long readId,
        List<Page> pages,
        long committedMicros,
        long observedMicros,
        @Nullable Timestamp frontier) implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(readId);
        buffer.writeList(pages, RowCodec::writePage);
        buffer.writeLong(frontier == null ? committedMicros : ~committedMicros);
        buffer.writeLong(observedMicros);
        if (frontier != null) {
            buffer.writeLong(frontier.origin()).writeLong(frontier.sequence());
        }
    }

    static ForwardedResult readFrom(ByteReader buffer) {
        long readId = buffer.readLong();
        List<Page> pages = buffer.readList(RowCodec::readPage);
        long micros = buffer.readLong();
        long observedMicros = buffer.readLong();
        Timestamp frontier = micros < 0 ? new Timestamp(~micros, buffer.readLong(), buffer.readLong()) : null;
        return new ForwardedResult(readId, pages, micros < 0 ? ~micros : micros, observedMicros, frontier);
    }
}
