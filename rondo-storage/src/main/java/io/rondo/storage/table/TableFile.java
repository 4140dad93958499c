package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.rondo.protocol.row.Keys;
import io.rondo.storage.linux.DirectIo;
import io.rondo.storage.linux.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An open table file. Its summary is always in memory: the range tombstones and the top level of the index, which is the whole index
 * in the files of releases up to 0.6.0. A <em>resident</em> file also has its filter and its index partitions there. Thread-safe.
 */
final class TableFile implements AutoCloseable {
    private static final String FILTER_BLOCK = "fullfilter.rocksdb.BuiltinBloomFilter";
    private static final String TOMBSTONE_BLOCK = "rocksdb.range_del";
    private static final String INDEX_TYPE_PROPERTY = "rocksdb.block.based.table.index.type";
    private static final byte[] FLAT_INDEX_TYPE = {0, 0, 0, 0};
    private static final byte[] PARTITIONED_INDEX_TYPE = {2, 0, 0, 0};
    private static final Map<String, String> REQUIRED_PROPERTIES = Map.of(
            "rocksdb.block.based.table.prefix.filtering", "1",
            "rocksdb.block.based.table.whole.key.filtering", "1",
            "rocksdb.index.key.is.user.key", "\1",
            "rocksdb.index.value.is.delta.encoded", "\1",
            "rocksdb.prefix.extractor.name", "rocksdb.FixedPrefix." + Keys.TOKEN_LENGTH);

    private final Path path;
    private final FileChannel channel;
    private final int directDescriptor;
    private final Arena arena;
    private final Footer footer;
    private final MemorySegment topLevelIndex;
    private final boolean isResident;
    private final boolean isEmpty;
    private final long summaryBytes;
    private final long evictableBytes;
    /** Where the index partitions are stored. Null unless the index has some. */
    private final @Nullable BlockHandle partitionArea;

    private final @Nullable MemorySegment residentPartitions;
    private final @Nullable KeyFilter filter;
    private final double firstIndexToken;
    private final double lastIndexToken;

    /** For the start of each range tombstone, the highest end of those that start there or earlier. */
    private final NavigableMap<byte[], byte[]> tombstoneEnds = new TreeMap<>(Keys.ORDER);

    /** The bytes of everything but the data blocks, as they were when their checksums matched. */
    private final Map<Long, MemorySegment> metadataByOffset = new HashMap<>();

    private volatile boolean isUnopenable;

    TableFile(Path path, boolean isResident) throws IOException {
        this.path = path;
        this.isResident = isResident;
        channel = FileChannel.open(path);
        directDescriptor = DirectIo.openForReading(path);
        arena = Arena.ofShared();
        try (Arena temporaryArena = Arena.ofConfined()) {
            long footerOffset = channel.size() - Footer.LENGTH;
            footer = Footer.decode(readMetadata(footerOffset, Footer.LENGTH), footerOffset);
            Map<String, byte[]> directory = decodeNames(readBlock(footer.directory(), temporaryArena));
            Map<String, byte[]> properties =
                    decodeNames(readBlock(findBlock(directory, "rocksdb.properties"), temporaryArena));
            checkProperties(properties);
            topLevelIndex = readBlock(findBlock(directory, "rocksdb.index"), arena);
            isEmpty = createTopLevelCursor().isEmpty();
            firstIndexToken = findIndexToken(Long.MIN_VALUE);
            lastIndexToken = findIndexToken(Long.MAX_VALUE);
            if (directory.containsKey(TOMBSTONE_BLOCK)) {
                loadTombstones(readBlock(findBlock(directory, TOMBSTONE_BLOCK), temporaryArena));
            }
            summaryBytes = topLevelIndex.byteSize()
                    + metadataByOffset.values().stream()
                            .filter(bytes -> bytes.address() != topLevelIndex.address())
                            .mapToLong(MemorySegment::byteSize)
                            .sum();

            partitionArea = isPartitioned(properties) && !isEmpty ? findPartitionArea() : null;
            BlockHandle filterBlock = isEmpty ? null : findBlock(directory, FILTER_BLOCK);
            evictableBytes = (partitionArea == null ? 0L : partitionArea.length())
                    + (filterBlock == null ? 0 : filterBlock.length());
            filter = isResident && filterBlock != null ? new KeyFilter(readBlock(filterBlock, arena)) : null;
            residentPartitions = isResident && partitionArea != null ? loadPartitions(partitionArea) : null;
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    private static Map<String, byte[]> decodeNames(MemorySegment block) throws IOException {
        Map<String, byte[]> values = new HashMap<>();
        for (DataCursor cursor = DataCursor.ofNames(block); cursor.advance(); ) {
            values.put(new String(cursor.getKey(), ISO_8859_1), cursor.getValue());
        }
        return values;
    }

    private static BlockHandle findBlock(Map<String, byte[]> directory, String name) throws IOException {
        byte[] handle = directory.get(name);
        if (handle == null) {
            throw new UnreadableTableException("the block " + name + " is missing");
        }
        return BlockHandle.decode(handle);
    }

    private static void checkProperties(Map<String, byte[]> properties) throws IOException {
        for (Map.Entry<String, String> required : REQUIRED_PROPERTIES.entrySet()) {
            if (!Arrays.equals(
                    properties.get(required.getKey()), required.getValue().getBytes(ISO_8859_1))) {
                throw new UnreadableTableException("unsupported value of the property " + required.getKey());
            }
        }
    }

    private static boolean isPartitioned(Map<String, byte[]> properties) throws IOException {
        byte[] indexType = properties.get(INDEX_TYPE_PROPERTY);
        if (!Arrays.equals(indexType, FLAT_INDEX_TYPE) && !Arrays.equals(indexType, PARTITIONED_INDEX_TYPE)) {
            throw new UnreadableTableException("unsupported value of the property " + INDEX_TYPE_PROPERTY);
        }
        return Arrays.equals(indexType, PARTITIONED_INDEX_TYPE);
    }

    /** The partitions are consecutive, so they have the shape of one block. */
    private BlockHandle findPartitionArea() throws IOException {
        IndexCursor cursor = createTopLevelCursor();
        cursor.advance();
        long offset = cursor.getBlock().offset();
        while (cursor.advance()) {}
        return new BlockHandle(
                offset,
                Math.toIntExact(cursor.getBlock().offset() + cursor.getBlock().length() - offset));
    }

    /** Verifies each partition once. They are not compressed, so lookups use them in place. */
    private MemorySegment loadPartitions(BlockHandle area) throws IOException {
        MemorySegment bytes = readMetadata(area.offset(), area.getEndOffset() - area.offset());
        for (IndexCursor cursor = createTopLevelCursor(); cursor.advance(); ) {
            footer.unpackBlock(
                    cursor.getBlock(), bytes.asSlice(cursor.getBlock().offset() - area.offset()), arena, 0);
        }
        return bytes;
    }

    /** A key of the index can be shorter than a token. */
    private double findIndexToken(long nearToken) throws IOException {
        IndexCursor cursor = createTopLevelCursor();
        cursor.seek(Keys.getTokenStart(nearToken));
        return (double) Keys.getToken(Arrays.copyOf(cursor.getKey(), Keys.TOKEN_LENGTH));
    }

    private void loadTombstones(MemorySegment block) throws IOException {
        for (DataCursor cursor = DataCursor.ofRows(block); cursor.advance(); ) {
            tombstoneEnds.merge(cursor.getKey(), cursor.getValue(), Keys::max);
        }
        byte[] highestEnd = {};
        for (Map.Entry<byte[], byte[]> tombstone : tombstoneEnds.entrySet()) {
            highestEnd = Keys.max(highestEnd, tombstone.getValue());
            tombstone.setValue(highestEnd);
        }
    }

    private MemorySegment readBlock(BlockHandle block, Arena blockArena) throws IOException {
        MemorySegment storedBytes = readMetadata(block.offset(), block.getEndOffset() - block.offset());
        return footer.unpackBlock(block, storedBytes, blockArena, Integer.MAX_VALUE);
    }

    private MemorySegment readMetadata(long offset, long length) throws IOException {
        MemorySegment bytes = readBytes(offset, length, arena);
        metadataByOffset.put(offset, bytes);
        return bytes;
    }

    /** Writes back whatever has changed in the file outside its data blocks, and returns whether anything had. */
    boolean restoreMetadata() throws IOException {
        boolean isDamaged = false;
        for (Map.Entry<Long, MemorySegment> part : metadataByOffset.entrySet()) {
            try (Arena temporaryArena = Arena.ofConfined()) {
                if (readBytes(part.getKey(), part.getValue().byteSize(), temporaryArena)
                                .mismatch(part.getValue())
                        >= 0) {
                    isDamaged = true;
                    writeBytes(part.getKey(), part.getValue().asByteBuffer());
                }
            }
        }
        return isDamaged;
    }

    private void writeBytes(long offset, ByteBuffer bytes) throws IOException {
        try (FileChannel output = FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DSYNC)) {
            while (bytes.hasRemaining()) {
                output.write(bytes, offset + bytes.position());
            }
        } catch (NoSuchFileException _) {
            // A compaction has deleted the file.
        }
    }

    /** Blocks, and reads through the page cache. */
    MemorySegment readBytes(long offset, long length, Arena resultArena) throws IOException {
        if (offset < 0) {
            throw new UnreadableTableException("negative file offset " + offset);
        }
        MemorySegment bytes = resultArena.allocate(length, KeyFilter.LINE_BYTES);
        for (ByteBuffer buffer = bytes.asByteBuffer(); buffer.hasRemaining(); ) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new UnreadableTableException("the file ends before offset " + (offset + length));
            }
        }
        return bytes;
    }

    /** A descriptor that bypasses the page cache, or a negative number if the file system has none. */
    int getDirectDescriptor() {
        return directDescriptor;
    }

    @Nullable
    KeyFilter getFilter() {
        return filter;
    }

    Path getPath() {
        return path;
    }

    Footer getFooter() {
        return footer;
    }

    /** Its entries are the partitions if the file has any, and otherwise the data blocks. */
    IndexCursor createTopLevelCursor() throws IOException {
        return new IndexCursor(topLevelIndex);
    }

    /** A cursor over the data blocks. It blocks on the disk unless {@link #isIndexInMemory}. */
    BlockIndex createIndexCursor() throws IOException {
        return partitionArea == null
                ? createTopLevelCursor()
                : new PartitionedIndexCursor(createTopLevelCursor(), this::loadPartition);
    }

    private MemorySegment loadPartition(BlockHandle partition) throws IOException {
        if (residentPartitions != null) {
            return residentPartitions.asSlice(
                    partition.offset() - requireNonNull(partitionArea).offset(), partition.length());
        }
        try (Arena temporaryArena = Arena.ofConfined()) {
            return copyPartition(
                    partition,
                    readBytes(partition.offset(), partition.getEndOffset() - partition.offset(), temporaryArena));
        }
    }

    /** Verifies the partition with which {@code storedBytes} start, and returns its contents on the heap. */
    MemorySegment copyPartition(BlockHandle partition, MemorySegment storedBytes) throws IOException {
        return MemorySegment.ofArray(
                footer.unpackBlock(partition, storedBytes, arena, 0).toArray(JAVA_BYTE));
    }

    boolean isIndexInMemory() {
        return isResident || partitionArea == null;
    }

    /** Whether the file has only range tombstones. */
    boolean isEmpty() {
        return isEmpty;
    }

    boolean isResident() {
        return isResident;
    }

    /** Whether an attempt to open the file again has failed, so that its residency cannot change. */
    boolean isUnopenable() {
        return isUnopenable;
    }

    void markUnopenable() {
        isUnopenable = true;
    }

    /** The fraction of the index that precedes {@code token} if the file's tokens are evenly spread. */
    double estimateIndexFraction(long token) {
        return ((double) token - firstIndexToken) / (lastIndexToken - firstIndexToken);
    }

    /** See {@link KeyFilter#getFirstBit}. */
    int getFirstFilterBit(long hash) {
        return filter != null ? filter.getFirstBit(hash) : isEmpty ? 0 : 1;
    }

    /** Whether the file may have an entry for the key or the token with this {@linkplain RocksDbFunctions#hashKey hash}. */
    boolean mayContain(long hash) {
        return filter != null ? filter.mayContain(hash) : !isEmpty;
    }

    boolean hasRangeTombstones() {
        return !tombstoneEnds.isEmpty();
    }

    boolean hasRangeTombstoneOver(byte[] key) {
        Map.Entry<byte[], byte[]> tombstone = tombstoneEnds.floorEntry(key);
        return tombstone != null && Keys.ORDER.compare(key, tombstone.getValue()) < 0;
    }

    /** Whether a range tombstone covers a key from {@code start} to the exclusive {@code end}. */
    boolean hasRangeTombstoneWithin(byte[] start, byte[] end) {
        Map.Entry<byte[], byte[]> tombstone = tombstoneEnds.lowerEntry(end);
        return tombstone != null && Keys.ORDER.compare(start, tombstone.getValue()) < 0;
    }

    long getSummaryBytes() {
        return summaryBytes;
    }

    /** The memory that the file takes beyond its summary when it is resident. */
    long getEvictableBytes() {
        return evictableBytes;
    }

    long getMemoryBytes() {
        return summaryBytes + (isResident ? evictableBytes : 0);
    }

    @Override
    public void close() throws IOException {
        arena.close();
        if (directDescriptor >= 0) {
            SystemCall.CLOSE.call(directDescriptor, 0);
        }
        channel.close();
    }
}
