package io.rondo.storage.table;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a data block with a copy of its file's Bloom filter, which outlives the file.
 *
 * <pre>filter = start:bytes end:bytes bloomFilter:bytes checksum:4</pre>
 */
public final class BlockFilter {
    private final BlockBounds bounds;
    private final KeyFilter filter;

    private BlockFilter(BlockBounds bounds, byte[] filterBytes) throws UnreadableTableException {
        this.bounds = bounds;
        filter = new KeyFilter(MemorySegment.ofArray(filterBytes));
    }

    /** Null if the table file at {@code path} has no intact filter. */
    public static @Nullable BlockFilter copyFrom(Path path, BlockBounds bounds) throws IOException {
        try (TableFile file = new TableFile(path, true)) {
            KeyFilter filter = file.getFilter();
            return filter == null ? null : new BlockFilter(bounds, filter.toArray());
        } catch (UnreadableTableException _) {
            return null;
        }
    }

    /** Null if {@code encoded} fails its checksum. */
    public static @Nullable BlockFilter decode(byte[] encoded) throws IOException {
        int length = encoded.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(encoded).getInt(length) != computeChecksum(encoded, length)) {
            return null;
        }
        ByteReader reader = new ByteReader(encoded);
        return new BlockFilter(new BlockBounds(reader.readBytes(), reader.readBytes()), reader.readBytes());
    }

    public byte[] encode() {
        byte[] contents = new ByteWriter()
                .writeBytes(bounds.start())
                .writeBytes(bounds.end())
                .writeBytes(filter.toArray())
                .toArray();
        return ByteBuffer.allocate(contents.length + Integer.BYTES)
                .put(contents)
                .putInt(computeChecksum(contents, contents.length))
                .array();
    }

    public BlockBounds getBounds() {
        return bounds;
    }

    public long getSizeBytes() {
        return filter.getSizeBytes();
    }

    /** Whether {@code key} lies within the bounds, and the block certainly neither wrote nor deleted it. */
    public boolean excludesKey(byte[] key) {
        return Keys.ORDER.compare(bounds.start(), key) <= 0
                && Keys.ORDER.compare(key, bounds.end()) < 0
                && !filter.mayContain(RocksDbFunctions.hashKey(key, key.length));
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
