package io.rondo.storage.table;

import io.rondo.protocol.row.RowFilter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Estimates the garbage in a table file from a few evenly spaced blocks. */
final class GarbageSample {
    private static final int BLOCK_COUNT = 16;

    private GarbageSample() {}

    /**
     * The fraction of the bytes of {@code file} that each of {@code filters} removes. Blocks on the disk.
     *
     * @param phase from 0 to 1; selects the blocks
     */
    static double[] estimateRatios(TableFile file, long fileBytes, List<RowFilter> filters, double phase)
            throws IOException {
        double spacingBytes = (double) fileBytes / BLOCK_COUNT;
        double[] ratios = new double[filters.size()];
        int positionCount = 0;
        for (BlockIndex index = file.createIndexCursor(); index.advance(); ) {
            BlockHandle block = index.getBlock();
            // A large block counts once for each sampled position in it.
            int weight = (int) Math.ceil(block.getEndOffset() / spacingBytes - phase) - positionCount;
            if (weight > 0) {
                positionCount += weight;
                try (Arena arena = Arena.ofConfined()) {
                    MemorySegment storedBytes =
                            file.readBytes(block.offset(), block.getEndOffset() - block.offset(), arena);
                    MemorySegment rows = file.getFooter().unpackBlock(block, storedBytes, arena, Integer.MAX_VALUE);
                    for (int filterIndex = 0; filterIndex < ratios.length; filterIndex++) {
                        ratios[filterIndex] += weight * measureRatio(DataCursor.ofRows(rows), filters.get(filterIndex));
                    }
                }
            }
        }
        for (int filterIndex = 0; filterIndex < ratios.length; filterIndex++) {
            ratios[filterIndex] /= Math.max(1, positionCount);
        }
        return ratios;
    }

    private static double measureRatio(DataCursor cursor, RowFilter filter) throws IOException {
        long sampledBytes = 0;
        long keptBytes = 0;
        while (cursor.advance()) {
            byte[] key = cursor.getKey();
            MemorySegment value = cursor.getValueView();
            MemorySegment keptValue = cursor.isDeletion() ? value : FilteredValue.filterValue(filter, key, value);
            sampledBytes += key.length + value.byteSize();
            keptBytes += keptValue == null ? 0 : key.length + keptValue.byteSize();
        }
        return sampledBytes == 0 ? 0 : 1 - (double) keptBytes / sampledBytes;
    }
}
