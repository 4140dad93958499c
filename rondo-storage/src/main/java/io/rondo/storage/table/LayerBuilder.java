package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.codec.Wire;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Builds a layer of {@link io.rondo.protocol.row.RowBlocks}: the entries of one table file or write buffer, as data blocks in key order.
 * It is part of the peers' wire format.
 *
 * <pre>layer = (length:4 dataBlock compressionType:1)*     the length is little-endian</pre>
 */
public final class LayerBuilder {
    private static final int NO_OPEN_BLOCK = -1;

    private final ByteBuf bytes;
    /** The offset of the block that {@link #addEntry} is filling. */
    private int openBlockOffset = NO_OPEN_BLOCK;

    public LayerBuilder(int expectedBytes) {
        bytes = Unpooled.buffer(expectedBytes);
    }

    /** Adds a row, or a deletion if {@code value} is null. */
    public void addEntry(byte[] key, byte @Nullable [] value) {
        if (openBlockOffset == NO_OPEN_BLOCK) {
            openBlockOffset = bytes.writeIntLE(0).writerIndex();
        }
        Wire.writeVarint(bytes, 0);
        Wire.writeVarint(bytes, key.length + Long.BYTES);
        Wire.writeVarint(bytes, value == null ? 0 : value.length);
        bytes.writeBytes(key).writeLongLE(value == null ? DataCursor.DELETION_TYPE : DataCursor.VALUE_TYPE);
        if (value != null) {
            bytes.writeBytes(value);
        }
    }

    /** Adds a verified block as it is stored. {@code storedBytes} start with it. */
    void addBlock(BlockHandle block, MemorySegment storedBytes) {
        closeBlock();
        int length = block.length() + 1;
        bytes.writeIntLE(block.length()).ensureWritable(length);
        MemorySegment.copy(storedBytes, JAVA_BYTE, 0, bytes.array(), bytes.arrayOffset() + bytes.writerIndex(), length);
        bytes.writerIndex(bytes.writerIndex() + length);
    }

    public int getLength() {
        return bytes.writerIndex();
    }

    public byte[] build() {
        closeBlock();
        return ByteBufUtil.getBytes(bytes);
    }

    /** The block gets one restart point, at its first entry. */
    private void closeBlock() {
        if (openBlockOffset != NO_OPEN_BLOCK) {
            bytes.writeIntLE(0).writeIntLE(1);
            bytes.setIntLE(openBlockOffset - Integer.BYTES, bytes.writerIndex() - openBlockOffset);
            bytes.writeByte(Footer.NO_COMPRESSION);
            openBlockOffset = NO_OPEN_BLOCK;
        }
    }
}
