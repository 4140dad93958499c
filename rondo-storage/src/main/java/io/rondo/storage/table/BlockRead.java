package io.rondo.storage.table;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One disk read, of consecutive blocks in ascending order.
 *
 * @param fileIndex the position of {@code file} among those of its lookup, where 0 is the newest
 * @param partitions null for data blocks. Otherwise the blocks are index partitions, and this gets their contents.
 */
record BlockRead(
        TableFile file,
        int fileIndex,
        List<BlockHandle> blocks,
        @Nullable Map<BlockHandle, MemorySegment> partitions) {
    /** A block holds at most one value of this length, so a lookup meets few of them. */
    private static final int MIN_LARGE_VALUE_BYTES = 4096;

    /** @param value null for a deletion */
    record Version(byte[] key, byte @Nullable [] value, int fileIndex) {}

    long getOffset() {
        return blocks.getFirst().offset();
    }

    long getLength() {
        return blocks.getLast().getEndOffset() - getOffset();
    }

    /**
     * Adds the entries from {@code start} to the exclusive {@code end} to {@code versions}, except for large values of which it
     * has a newer version.
     */
    void decodeBlocks(MemorySegment bytes, int maxBlockBytes, byte[] start, byte[] end, List<Version> versions)
            throws IOException {
        for (BlockHandle block : blocks) {
            if (partitions != null) {
                partitions.put(block, file.copyPartition(block, bytes.asSlice(block.offset() - getOffset())));
                continue;
            }
            try (Arena arena = Arena.ofConfined()) {
                DataCursor cursor = DataCursor.ofRows(file.getFooter()
                        .unpackBlock(block, bytes.asSlice(block.offset() - getOffset()), arena, maxBlockBytes));
                for (boolean hasEntry = cursor.seek(start);
                        hasEntry && cursor.compareKey(end) < 0;
                        hasEntry = cursor.advance()) {
                    if (cursor.getValueLength() < MIN_LARGE_VALUE_BYTES || !hasNewerVersion(versions, cursor)) {
                        versions.add(new Version(
                                cursor.getKey(), cursor.isDeletion() ? null : cursor.getValue(), fileIndex));
                    }
                }
            }
        }
    }

    private boolean hasNewerVersion(List<Version> versions, DataCursor cursor) {
        return versions.stream()
                .anyMatch(version -> version.fileIndex() <= fileIndex && cursor.compareKey(version.key()) == 0);
    }
}
