package io.rondo.storage.table;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.storage.table.BlockRead.Version;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The read of a span within one token. It plans disk reads from memory, and merges their results. A single key is read from one file
 * after another, until one has it. An interval is read from all files that have its token at once, and is shortened to the part
 * that one read of each covers. A file that is not resident costs a read of its index first.
 *
 * <p>After an {@link IOException}, RocksDB must read the span.
 */
public final class TableLookup implements AutoCloseable {
    private static final int UNCOMPRESSED_BLOCK_BYTES = 4096;
    private static final int MAX_DECODED_BYTES = 4 << 20;

    private final TableSet set;
    private final Span span;
    private final int targetReadBytes;
    private final List<TableFile> files;
    private final long filterHash;
    private final List<Version> versions = new ArrayList<>();
    private byte[] start;
    private byte[] end;
    private boolean isShortened;
    private int nextFileIndex;
    private List<BlockRead> plannedReads = List.of();

    TableLookup(TableSet set, Span span, int targetReadBytes) throws IOException {
        this.set = set;
        this.span = span;
        this.targetReadBytes = targetReadBytes;
        byte[] spanEnd = span.end();
        start = span.start();
        end = spanEnd == null ? Keys.getSuccessor(start) : spanEnd;
        filterHash = RocksDbFunctions.hashKey(start, spanEnd == null ? start.length : Keys.TOKEN_LENGTH);
        files = set.findFiles(start, end, filterHash);
        planReads();
    }

    /** Whether {@link #getRows} needs no further disk read. */
    public boolean isFinished() {
        return plannedReads.isEmpty();
    }

    List<BlockRead> getPlannedReads() {
        return plannedReads;
    }

    /** Call once every planned read has had its {@link #addResult}. */
    void planReads() throws IOException {
        List<BlockRead> finishedReads = plannedReads;
        plannedReads = new ArrayList<>();
        for (BlockRead read : finishedReads) {
            Map<BlockHandle, MemorySegment> partitions = read.partitions();
            if (partitions != null) {
                BlockIndex index = new PartitionedIndexCursor(
                        read.file().createTopLevelCursor(), partition -> requireNonNull(partitions.get(partition)));
                planRead(read.fileIndex(), index, null);
            }
        }
        for (; nextFileIndex < files.size() && needsOlderFile(); nextFileIndex++) {
            TableFile file = files.get(nextFileIndex);
            if (!file.mayContain(filterHash)) {
                continue;
            }
            if (file.isIndexInMemory()) {
                planRead(nextFileIndex, file.createIndexCursor(), null);
            } else {
                planRead(nextFileIndex, file.createTopLevelCursor(), new HashMap<>());
            }
        }
    }

    private void planRead(int fileIndex, BlockIndex index, @Nullable Map<BlockHandle, MemorySegment> partitions)
            throws IOException {
        TableFile file = files.get(fileIndex);
        double fraction = file.estimateIndexFraction(span.getFirstToken());
        List<BlockHandle> blocks =
                span.isReversed() ? findBlocksBackward(index, fraction) : findBlocksForward(index, fraction);
        if (!blocks.isEmpty()) {
            plannedReads.add(new BlockRead(file, fileIndex, blocks, partitions));
        }
    }

    private boolean needsOlderFile() {
        return span.end() != null || (versions.isEmpty() && plannedReads.isEmpty());
    }

    private List<BlockHandle> findBlocksForward(BlockIndex index, double fraction) throws IOException {
        List<BlockHandle> blocks = new ArrayList<>(2);
        byte[] lastKey = getLastKey();
        for (boolean hasBlock = index.seekNear(start, fraction); hasBlock; hasBlock = index.advance()) {
            blocks.add(index.getBlock());
            if (index.compareKey(lastKey) >= 0) {
                break;
            }
            if (isReadFull(blocks.getFirst(), blocks.getLast(), blocks.size())) {
                end = Keys.getSuccessor(index.getKey());
                isShortened = true;
                break;
            }
        }
        return blocks;
    }

    private List<BlockHandle> findBlocksBackward(BlockIndex index, double fraction) throws IOException {
        List<BlockHandle> blocks = new ArrayList<>(2);
        index.seekNear(getLastKey(), fraction);
        blocks.add(index.getBlock());
        while (index.retreat() && index.compareKey(start) >= 0) {
            if (isReadFull(blocks.getLast(), blocks.getFirst(), blocks.size())) {
                start = Keys.getSuccessor(index.getKey());
                isShortened = true;
                break;
            }
            blocks.add(index.getBlock());
        }
        Collections.reverse(blocks);
        return blocks;
    }

    private boolean isReadFull(BlockHandle first, BlockHandle last, long blockCount) {
        return Math.max(last.getEndOffset() - first.offset(), blockCount * UNCOMPRESSED_BLOCK_BYTES) >= targetReadBytes;
    }

    /** The highest key below {@link #end} if there is one, and otherwise {@code end} itself. */
    private byte[] getLastKey() {
        return end[end.length - 1] == 0 ? Arrays.copyOf(end, end.length - 1) : end;
    }

    /** @param maxBlockBytes the limit for a block after its decompression */
    void addResult(BlockRead read, MemorySegment bytes, int maxBlockBytes) throws IOException {
        read.decodeBlocks(bytes, maxBlockBytes, start, end, versions);
    }

    /** Makes the remaining reads on the calling thread, through the page cache. */
    public void finishBlocking() throws IOException {
        while (!isFinished()) {
            for (BlockRead read : plannedReads) {
                checkDecodedBytes();
                try (Arena arena = Arena.ofConfined()) {
                    addResult(
                            read, read.file().readBytes(read.getOffset(), read.getLength(), arena), Integer.MAX_VALUE);
                }
            }
            planReads();
        }
    }

    /** Each file can contribute another large row, although the span may need only the first. RocksDB copies only those that it returns. */
    private void checkDecodedBytes() throws UnreadableTableException {
        long byteCount = 0;
        for (Version version : versions) {
            byte[] value = version.value();
            byteCount += version.key().length + (value == null ? 0 : value.length);
        }
        if (byteCount > MAX_DECODED_BYTES) {
            throw new UnreadableTableException("the newer files hold more than " + MAX_DECODED_BYTES + " bytes");
        }
    }

    /** The rows before the {@linkplain #getRemainder remainder}, in the direction of the span and regardless of its limits. */
    public List<Row> getRows() throws IOException {
        if (isShortened) {
            // A file whose index came from the disk may have shortened the interval after the others were decoded.
            versions.removeIf(version ->
                    Keys.ORDER.compare(version.key(), start) < 0 || Keys.ORDER.compare(version.key(), end) >= 0);
        }
        versions.sort(TableLookup::compareVersions);
        checkRangeTombstones();
        List<Row> rows = new ArrayList<>(versions.size());
        byte[] previousKey = null;
        for (Version version : versions) {
            byte[] value = version.value();
            if (value != null && !Arrays.equals(version.key(), previousKey)) {
                rows.add(new Row(version.key(), value));
            }
            previousKey = version.key();
        }
        return span.isReversed() ? rows.reversed() : rows;
    }

    /** The sort is stable, and a file stores the versions of a key from the newest. */
    private static int compareVersions(Version first, Version second) {
        int order = Arrays.compareUnsigned(first.key(), second.key());
        return order != 0 ? order : Integer.compare(first.fileIndex(), second.fileIndex());
    }

    /** A range tombstone deletes nothing in a newer file. RocksDB decides the other cases, and can skip the deleted rows. */
    private void checkRangeTombstones() throws IOException {
        for (int fileIndex = 0; fileIndex < nextFileIndex; fileIndex++) {
            TableFile file = files.get(fileIndex);
            for (int index = 0; file.hasRangeTombstones() && index < versions.size(); index++) {
                Version version = versions.get(index);
                if (version.fileIndex() >= fileIndex && file.hasRangeTombstoneOver(version.key())) {
                    throw new UnreadableTableException("a range tombstone covers a row");
                }
            }
        }
    }

    /** The part of the span that this lookup does not cover, or null if there is none. */
    public @Nullable Span getRemainder() {
        if (!isShortened) {
            return null;
        }
        return span.isReversed()
                ? new Span(span.start(), start, true, span.rowLimit(), span.byteLimit())
                : new Span(end, span.end(), false, span.rowLimit(), span.byteLimit());
    }

    @Override
    public void close() {
        set.release();
    }
}
