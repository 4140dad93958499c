package io.rondo.storage.table;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over an index that is split into partitions. The top-level block has the last key and the location of each. A partition is
 * loaded only when one of its block handles is needed.
 */
final class PartitionedIndexCursor implements BlockIndex {
    /** Supplies the verified contents of partitions. */
    @FunctionalInterface
    interface Partitions {
        MemorySegment loadPartition(BlockHandle partition) throws IOException;
    }

    private final IndexCursor topLevel;
    private final Partitions partitions;
    /** Null while the cursor is at the last entry of a partition that it has not loaded. */
    private @Nullable IndexCursor entries;

    PartitionedIndexCursor(IndexCursor topLevel, Partitions partitions) {
        this.topLevel = topLevel;
        this.partitions = partitions;
    }

    @Override
    public boolean seekNear(byte[] target, double fraction) throws IOException {
        entries = null;
        return topLevel.seekNear(target, fraction) && openPartition().seek(target);
    }

    @Override
    public boolean advance() throws IOException {
        return (entries != null && entries.advance())
                || (topLevel.advance() && openPartition().advance());
    }

    @Override
    public boolean retreat() throws IOException {
        if (loadEntries().retreat()) {
            return true;
        }
        boolean hasPartition = topLevel.retreat();
        entries = hasPartition ? null : entries;
        return hasPartition;
    }

    @Override
    public int compareKey(byte[] otherKey) {
        return (entries == null ? topLevel : entries).compareKey(otherKey);
    }

    @Override
    public byte[] getKey() {
        return (entries == null ? topLevel : entries).getKey();
    }

    @Override
    public BlockHandle getBlock() throws IOException {
        return loadEntries().getBlock();
    }

    private IndexCursor loadEntries() throws IOException {
        IndexCursor cursor = entries;
        if (cursor == null) {
            cursor = openPartition();
            cursor.seek(topLevel.getKey());
        }
        return cursor;
    }

    private IndexCursor openPartition() throws IOException {
        IndexCursor cursor = new IndexCursor(partitions.loadPartition(topLevel.getBlock()));
        entries = cursor;
        return cursor;
    }
}
