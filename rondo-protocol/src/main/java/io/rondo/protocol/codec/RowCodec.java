package io.rondo.protocol.codec;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;

/** Encodes the values of the {@code row} package. */
public final class RowCodec {
    private static final int PUT = 0;
    private static final int DELETE = 1;
    private static final int DELETE_INTERVAL = 2;

    private static final int REVERSED_FLAG = 1;

    private static final int GROUP_FLAG = 2;

    private RowCodec() {}

    public static void writeWrite(ByteWriter buffer, Write write) {
        buffer.writeBytes(write.key());
        switch (write) {
            case Write.Put put -> buffer.writeByte(PUT).writeBytes(put.value());
            case Write.Delete _ -> buffer.writeByte(DELETE);
            case Write.DeleteInterval interval ->
                buffer.writeByte(DELETE_INTERVAL).writeBytes(interval.end());
        }
    }

    public static Write readWrite(ByteReader buffer) {
        byte[] key = buffer.readBytes();
        int type = buffer.readByte();
        return switch (type) {
            case PUT -> new Write.Put(key, buffer.readBytes());
            case DELETE -> new Write.Delete(key);
            case DELETE_INTERVAL -> new Write.DeleteInterval(key, buffer.readBytes());
            default -> throw new IllegalArgumentException("unknown write type " + type);
        };
    }

    public static void writeRow(ByteWriter buffer, Row row) {
        buffer.writeBytes(row.key());
        buffer.writeBytes(row.value());
    }

    public static Row readRow(ByteReader buffer) {
        return new Row(buffer.readBytes(), buffer.readBytes());
    }

    public static void writePage(ByteWriter buffer, Page page) {
        buffer.writeList(page.rows(), RowCodec::writeRow);
        buffer.writeBoolean(page.isTruncated());
    }

    public static Page readPage(ByteReader buffer) {
        return new Page(buffer.readList(RowCodec::readRow), buffer.readBoolean());
    }

    public static void writeSpan(ByteWriter buffer, Span span) {
        buffer.writeBytes(span.start());
        buffer.writeNullable(span.end(), ByteWriter::writeBytes);
        boolean hasGroup = span.group() != Keys.NO_GROUP;
        buffer.writeByte((span.isReversed() ? REVERSED_FLAG : 0) | (hasGroup ? GROUP_FLAG : 0));
        buffer.writeInt(span.rowLimit()).writeInt(span.byteLimit());
        if (hasGroup) {
            buffer.writeInt(span.group());
        }
    }

    public static Span readSpan(ByteReader buffer) {
        byte[] start = buffer.readBytes();
        byte[] end = buffer.readNullable(ByteReader::readBytes);
        int flags = buffer.readByte();
        return new Span(
                start,
                end,
                (flags & REVERSED_FLAG) != 0,
                buffer.readInt(),
                buffer.readInt(),
                (flags & GROUP_FLAG) == 0 ? Keys.NO_GROUP : buffer.readInt());
    }
}
