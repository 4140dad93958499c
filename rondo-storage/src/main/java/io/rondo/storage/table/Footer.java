package io.rondo.storage.table;

import static io.rondo.storage.table.ByteCursor.INT;
import static io.rondo.storage.table.ByteCursor.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;

/**
 * The end of a table file, which tells how its blocks are verified.
 *
 * <pre>footer = checksumType:1 marker:4 checksum:4 checksumSalt:4 directoryLength:4 padding:24 version:4 magic:8</pre>
 *
 * @param directory the block that names the index, the filter, the properties and the range tombstones
 */
record Footer(byte checksumType, int checksumSalt, BlockHandle directory) {
    static final int LENGTH = 53;

    private static final int CHECKSUM_SALT_OFFSET = 9;
    private static final int DIRECTORY_LENGTH_OFFSET = 13;
    private static final int VERSION_OFFSET = 41;
    private static final int MAGIC_OFFSET = 45;
    private static final int VERSION = 7;
    private static final long MAGIC = 0x88E241B785F4CFF7L;
    static final byte NO_COMPRESSION = 0;
    private static final byte LZ4_COMPRESSION = 4;

    static Footer decode(MemorySegment bytes, long footerOffset) throws UnreadableTableException {
        int directoryLength = bytes.get(INT, DIRECTORY_LENGTH_OFFSET);
        if (bytes.get(LONG, MAGIC_OFFSET) != MAGIC
                || bytes.get(INT, VERSION_OFFSET) != VERSION
                || directoryLength < 0) {
            throw new UnreadableTableException("the footer is not one of table format " + VERSION);
        }
        return new Footer(
                bytes.get(JAVA_BYTE, 0),
                bytes.get(INT, CHECKSUM_SALT_OFFSET),
                new BlockHandle(footerOffset - BlockHandle.TRAILER_BYTES - directoryLength, directoryLength));
    }

    /**
     * Verifies the block with which {@code storedBytes} start, and returns its contents. If it is compressed, those are allocated in
     * {@code arena}, and may have at most {@code maxLength} bytes.
     */
    MemorySegment unpackBlock(BlockHandle block, MemorySegment storedBytes, Arena arena, int maxLength)
            throws UnreadableTableException {
        verifyBlock(block, storedBytes);
        return decompressBlock(storedBytes.asSlice(0, block.length() + 1L), arena, maxLength);
    }

    /** Checks the checksum of the block with which {@code storedBytes} start. */
    void verifyBlock(BlockHandle block, MemorySegment storedBytes) throws UnreadableTableException {
        long checksumOffset = block.length() + 1L;
        int salt = checksumSalt ^ ((int) block.offset() + (int) (block.offset() >>> Integer.SIZE));
        int checksum = RocksDbFunctions.computeChecksum(checksumType, storedBytes.asSlice(0, checksumOffset));
        if (checksum + salt != storedBytes.get(INT, checksumOffset)) {
            throw new UnreadableTableException("checksum mismatch in " + block);
        }
    }

    /**
     * Rejects an uncompressed data block that {@link DataCursor} cannot read, such as one that was erased after damage, and a compressed one
     * whose contents exceed {@code maxLength}.
     */
    static void checkLayout(BlockHandle block, MemorySegment storedBytes, int maxLength)
            throws UnreadableTableException {
        if (storedBytes.get(JAVA_BYTE, block.length()) == NO_COMPRESSION) {
            DataCursor.ofRows(storedBytes.asSlice(0, block.length()));
        } else if (new ByteCursor(storedBytes).readVarint() > maxLength) {
            throw new UnreadableTableException("the contents of " + block + " exceed " + maxLength + " bytes");
        }
    }

    /** Like {@link #unpackBlock}, for {@code storedBytes} that are a block and its compression type. */
    static MemorySegment decompressBlock(MemorySegment storedBytes, SegmentAllocator allocator, int maxLength)
            throws UnreadableTableException {
        MemorySegment contents = storedBytes.asSlice(0, storedBytes.byteSize() - 1);
        byte compressionType = storedBytes.get(JAVA_BYTE, contents.byteSize());
        if (compressionType == NO_COMPRESSION) {
            return contents;
        }
        ByteCursor cursor = new ByteCursor(contents);
        long length = cursor.readVarint();
        if (compressionType == LZ4_COMPRESSION && length <= maxLength) {
            MemorySegment decompressed = allocator.allocate(length);
            if (RocksDbFunctions.decompressLz4(contents.asSlice(cursor.position), decompressed)) {
                return decompressed;
            }
        }
        throw new UnreadableTableException(
                "cannot decompress a block of " + contents.byteSize() + " bytes to at most " + maxLength);
    }
}
