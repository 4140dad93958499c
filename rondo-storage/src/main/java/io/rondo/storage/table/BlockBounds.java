package io.rondo.storage.table;

import io.rondo.protocol.row.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/** An interval that contains the keys of a data block. It includes {@code start} and excludes {@code end}. */
public record BlockBounds(byte[] start, byte[] end) {
    /** The lowest row key above the current key of {@code index}, which can be shorter than a token. */
    static byte[] getEndKey(BlockIndex index) {
        byte[] indexKey = index.getKey();
        return Arrays.copyOf(indexKey, Math.max(indexKey.length + 1, Keys.TOKEN_LENGTH));
    }

    /** The part of this interval that the index of {@code path} assigns to the block at {@code offset}. */
    public BlockBounds narrowByIndex(Path path, long offset) throws IOException {
        try (TableFile file = new TableFile(path, false)) {
            byte[] blockStart = start;
            for (BlockIndex index = file.createIndexCursor(); index.advance(); ) {
                byte[] boundary = getEndKey(index);
                if (index.getBlock().offset() == offset) {
                    return new BlockBounds(blockStart, Keys.min(end, boundary));
                }
                blockStart = Keys.max(start, boundary);
            }
            return this;
        } catch (UnreadableTableException _) {
            return this; // The file is also damaged outside its data blocks.
        }
    }
}
