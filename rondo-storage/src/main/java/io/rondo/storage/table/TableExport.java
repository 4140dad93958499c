package io.rondo.storage.table;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowBlocks;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Reads the beginning of a key interval as one {@linkplain LayerBuilder layer} for each table file, with one disk read each. It decodes only
 * the blocks at the ends, and passes the others on as they are stored. After an {@link IOException}, RocksDB must read the interval.
 */
final class TableExport {
    /** Each file contributes at least one block, which can hold a version of a large row. A read of rows loads only the newest. */
    private static final int MAX_EXCESS_BYTES = 3 << 20;

    /** @param blocks those that the layer needs so far. The last is the current one of {@code index}. */
    private record Source(TableFile file, BlockIndex index, List<BlockHandle> blocks) implements Comparable<Source> {
        long getLength() {
            return blocks.getLast().getEndOffset() - blocks.getFirst().offset();
        }

        @Override
        public int compareTo(Source other) {
            return index.compareKey(other.index.getKey());
        }
    }

    private final byte[] start;
    private final List<Source> sources = new ArrayList<>();
    private byte[] end;
    private long remainingBytes;

    private TableExport(byte[] start, byte[] end) {
        this.start = start;
        this.end = end;
    }

    /** Blocks. The result ends at {@code end}, at the end of a file, or after about {@code targetBytes}. */
    static RowBlocks readBlocks(TableSet set, byte[] start, byte[] end, int targetBytes) throws IOException {
        TableExport export = new TableExport(start, set.findFirstFileEnd(start, end));
        List<TableFile> files = set.findOverlappingFiles(start, export.end);
        for (TableFile file : files) {
            export.addSource(file);
        }
        export.selectBlocks(targetBytes);
        if (files.stream().anyMatch(file -> file.hasRangeTombstoneWithin(start, export.end))) {
            throw new UnreadableTableException("a range tombstone covers a part of the interval");
        }
        export.remainingBytes = (long) targetBytes + MAX_EXCESS_BYTES;
        export.takeBytes(export.sources.stream().mapToLong(Source::getLength).sum());
        List<byte[]> layers = new ArrayList<>();
        for (Source source : export.sources) {
            layers.add(export.readLayer(source));
        }
        return new RowBlocks(export.end, layers);
    }

    private void addSource(TableFile file) throws IOException {
        BlockIndex index = file.createIndexCursor();
        if (!file.isEmpty() && index.seekNear(start, file.estimateIndexFraction(Keys.getToken(start)))) {
            sources.add(new Source(file, index, new ArrayList<>(List.of(index.getBlock()))));
        }
    }

    /** Takes the blocks of all files in the order of their last keys, and ends the interval after the one that reaches the target. */
    private void selectBlocks(int targetBytes) throws IOException {
        Queue<Source> queue = new PriorityQueue<>(sources);
        long byteCount = 0;
        while (!queue.isEmpty() && queue.element().index().compareKey(end) < 0) {
            Source source = queue.remove();
            byteCount += source.blocks().getLast().length();
            if (byteCount >= targetBytes) {
                end = Keys.min(end, BlockBounds.getEndKey(source.index()));
                return;
            }
            if (source.index().advance()) {
                source.blocks().add(source.index().getBlock());
                queue.add(source);
            }
        }
    }

    private void takeBytes(long byteCount) throws UnreadableTableException {
        remainingBytes -= byteCount;
        if (remainingBytes < 0) {
            throw new UnreadableTableException("the blocks exceed targetBytes by more than " + MAX_EXCESS_BYTES);
        }
    }

    private byte[] readLayer(Source source) throws IOException {
        List<BlockHandle> blocks = source.blocks();
        long offset = blocks.getFirst().offset();
        int length = Math.toIntExact(source.getLength());
        Footer footer = source.file().getFooter();
        LayerBuilder layer = new LayerBuilder(length + length / 8);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment bytes = source.file().readBytes(offset, length, arena);
            for (int index = 0; index < blocks.size(); index++) {
                BlockHandle block = blocks.get(index);
                MemorySegment storedBytes = bytes.asSlice(block.offset() - offset);
                if (index == 0 || index == blocks.size() - 1) {
                    MemorySegment contents = footer.unpackBlock(block, storedBytes, arena, MAX_EXCESS_BYTES);
                    takeBytes(contents.byteSize() - block.length());
                    addEntries(contents, layer);
                } else {
                    footer.verifyBlock(block, storedBytes);
                    Footer.checkLayout(block, storedBytes, MAX_EXCESS_BYTES);
                    layer.addBlock(block, storedBytes);
                }
            }
        }
        return layer.build();
    }

    private void addEntries(MemorySegment block, LayerBuilder layer) throws IOException {
        DataCursor cursor = DataCursor.ofRows(block);
        for (boolean hasEntry = cursor.seek(start);
                hasEntry && cursor.compareKey(end) < 0;
                hasEntry = cursor.advance()) {
            layer.addEntry(cursor.getKey(), cursor.isDeletion() ? null : cursor.getValue());
        }
    }
}
