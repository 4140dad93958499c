package io.rondo.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;

/** Encodes the values of the {@code row} package. */
public final class RowCodec {
    private static final int PUT = 0;
    private static final int DELETE = 1;
    private static final int DELETE_INTERVAL = 2;

    private RowCodec() {}

    public static void writeWrite(ByteBuf buffer, Write write) {
        Wire.writeBytes(buffer, write.key());
        switch (write) {
            case Write.Put put -> Wire.writeBytes(buffer.writeByte(PUT), put.value());
            case Write.Delete _ -> buffer.writeByte(DELETE);
            case Write.DeleteInterval interval -> Wire.writeBytes(buffer.writeByte(DELETE_INTERVAL), interval.end());
        }
    }

    public static Write readWrite(ByteBuf buffer) {
        byte[] key = Wire.readBytes(buffer);
        int type = buffer.readByte();
        return switch (type) {
            case PUT -> new Write.Put(key, Wire.readBytes(buffer));
            case DELETE -> new Write.Delete(key);
            case DELETE_INTERVAL -> new Write.DeleteInterval(key, Wire.readBytes(buffer));
            default -> throw new IllegalArgumentException("unknown write type " + type);
        };
    }

    public static void writeRow(ByteBuf buffer, Row row) {
        Wire.writeBytes(buffer, row.key());
        Wire.writeBytes(buffer, row.value());
    }

    public static Row readRow(ByteBuf buffer) {
        return new Row(Wire.readBytes(buffer), Wire.readBytes(buffer));
    }

    public static void writePage(ByteBuf buffer, Page page) {
        Wire.writeList(buffer, page.rows(), RowCodec::writeRow);
        buffer.writeBoolean(page.isTruncated());
    }

    public static Page readPage(ByteBuf buffer) {
        return new Page(Wire.readList(buffer, RowCodec::readRow), buffer.readBoolean());
    }

    public static void writeSpan(ByteBuf buffer, Span span) {
        Wire.writeBytes(buffer, span.start());
        Wire.writeNullable(buffer, span.end(), Wire::writeBytes);
        buffer.writeBoolean(span.isReversed()).writeInt(span.rowLimit()).writeInt(span.byteLimit());
    }

    public static Span readSpan(ByteBuf buffer) {
        return new Span(
                Wire.readBytes(buffer),
                Wire.readNullable(buffer, Wire::readBytes),
                buffer.readBoolean(),
                buffer.readInt(),
                buffer.readInt());
    }
}
