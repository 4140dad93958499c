package io.rondo.storage.rows;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Keys;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A copy of the {@link StoreMetadata} in a file of its own, for a start that finds the original's block damaged. It is written after each
 * change of the original, and before anything relies on that change. Losing it is safe.
 *
 * @param fileNumber the highest number of a table file at that change. A database with a lower one is older than this copy.
 */
record MetadataCopy(StoreMetadata metadata, long fileNumber) {
    private static final String FILE_NAME = "METADATA";

    /** Null if the file is missing or damaged. */
    static @Nullable MetadataCopy readFrom(Path directory, int loopCount) throws IOException, RocksDBException {
        Path file = directory.resolve(FILE_NAME);
        byte[] bytes = DurableFiles.exists(file) ? Files.readAllBytes(file) : new byte[0];
        int length = bytes.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
            return null;
        }
        ByteReader reader = new ByteReader(bytes);
        Map<byte[], byte[]> values = new TreeMap<>(Keys.ORDER);
        reader.readList(RowCodec::readRow).forEach(row -> values.put(row.key(), row.value()));
        return new MetadataCopy(StoreMetadata.readFrom(values::get, loopCount), reader.readLong());
    }

    void writeTo(Path directory) throws IOException {
        ByteWriter writer = new ByteWriter();
        writer.writeList(metadata.toRows(), RowCodec::writeRow);
        byte[] contents = writer.writeLong(fileNumber).toArray();
        DurableFiles.write(
                directory.resolve(FILE_NAME),
                writer.writeInt(computeChecksum(contents, contents.length)).toArray());
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
