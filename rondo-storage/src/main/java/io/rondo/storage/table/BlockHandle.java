package io.rondo.storage.table;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.codec.Wire;

/** The location of a block in its file. The trailer {@code compressionType:1 checksum:4} follows its {@code length} bytes. */
record BlockHandle(long offset, int length) {
    static final int TRAILER_BYTES = 5;

    static BlockHandle decode(byte[] bytes) {
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
        return new BlockHandle(Wire.readVarint(buffer), (int) Wire.readVarint(buffer));
    }

    /** The offset after the trailer. */
    long getEndOffset() {
        return offset + length + TRAILER_BYTES;
    }
}
