package io.rondo.storage.table;

import java.lang.foreign.MemorySegment;

/**
 * Iterates over one block of an index.
 *
 * <pre>
 * entry = 0:varint            suffixLength:varint keySuffix blockOffset:varint blockLength:varint
 *       | sharedLength:varint suffixLength:varint keySuffix blockLengthIncrease:zigzag
 * </pre>
 */
final class IndexCursor extends BlockCursor implements BlockIndex {
    private long blockOffset;
    private int blockLength;

    IndexCursor(MemorySegment block) throws UnreadableTableException {
        super(block, 0);
    }

    @Override
    void readEntry() {
        int sharedLength = (int) readVarint();
        readKey(sharedLength, (int) readVarint());
        if (sharedLength == 0) {
            blockOffset = readVarint();
            blockLength = (int) readVarint();
        } else {
            long zigzag = readVarint();
            blockOffset += blockLength + BlockHandle.TRAILER_BYTES;
            blockLength += (int) ((zigzag >>> 1) ^ -(zigzag & 1));
        }
    }

    @Override
    public BlockHandle getBlock() {
        return new BlockHandle(blockOffset, blockLength);
    }
}
