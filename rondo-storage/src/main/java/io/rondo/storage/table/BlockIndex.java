package io.rondo.storage.table;

import java.io.IOException;

/**
 * A cursor over the blocks of a file. An entry's key is at least the last key of its block, and below those of the next.
 * {@link BlockCursor} describes the moves.
 */
sealed interface BlockIndex permits IndexCursor, PartitionedIndexCursor {
    boolean seekNear(byte[] target, double fraction) throws IOException;

    boolean advance() throws IOException;

    boolean retreat() throws IOException;

    int compareKey(byte[] otherKey);

    byte[] getKey();

    BlockHandle getBlock() throws IOException;
}
