package io.rondo.storage.table;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One disk read, of consecutive data blocks in ascending order.
 *
 * @param fileIndex the position of {@code file} among those of its lookup, where 0 is the newest
 */
record BlockRead(TableFile file, int fileIndex, List<BlockHandle> blocks) {
    /** @param value null for a deletion */
    record Version(byte[] key, byte @Nullable [] value, int fileIndex) {}

    long getOffset() {
        return blocks.getFirst().offset();
    }

    long getLength() {
        return blocks.getLast().getEndOffset() - getOffset();
    }

    /** Adds the entries from {@code start} to the exclusive {@code end} to {@code versions}. */
    void decodeBlocks(MemorySegment bytes, int maxBlockBytes, byte[] start, byte[] end, List<Version> versions)
            throws IOException {
        for (BlockHandle block : blocks) {
            try (Arena arena = Arena.ofConfined()) {
                DataCursor cursor = DataCursor.ofRows(file.getFooter()
                        .unpackBlock(block, bytes.asSlice(block.offset() - getOffset()), arena, maxBlockBytes));
                for (boolean hasEntry = cursor.seek(start);
                        hasEntry && cursor.compareKey(end) < 0;
                        hasEntry = cursor.advance()) {
                    versions.add(
                            new Version(cursor.getKey(), cursor.isDeletion() ? null : cursor.getValue(), fileIndex));
                }
            }
        }
    }
}
