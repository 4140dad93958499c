package io.rondo.protocol.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.row.Write;
import java.util.List;

/** Encodes a list of writes as it travels in a backup or a restore, and as a backup stores it. */
public final class WriteBlocks {
    private WriteBlocks() {}

    public static byte[] encode(List<Write> writes) {
        ByteBuf buffer = Unpooled.buffer();
        Wire.writeList(buffer, writes, RowCodec::writeWrite);
        return ByteBufUtil.getBytes(buffer);
    }

    public static List<Write> decode(byte[] block) {
        return Wire.readList(Unpooled.wrappedBuffer(block), RowCodec::readWrite);
    }
}
