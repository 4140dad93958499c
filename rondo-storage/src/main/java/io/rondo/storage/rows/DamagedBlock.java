package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.storage.table.BlockBounds;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * A data block of a table file that fails its checksum. RocksDB can neither compact such a file nor delete it from level
 * 0, so the block is replaced in the file by an empty one. journal/damaged-table-files.md has the alternatives.
 *
 * @param start an inclusive lower bound of the block's keys
 * @param end an exclusive upper bound of them
 */
record DamagedBlock(Path file, Mismatch mismatch, byte[] start, byte[] end) {
    private static final int TRAILER_BYTES = 5;
    private static final int SEPARATE_VALUES_FLAG = 1 << 28;

    /** @param checksumError what must be added to the stored checksum to make it match */
    record Mismatch(long offset, int length, int checksumError) {
        /** RocksDB reports these values only in its message. */
        private static final Pattern MESSAGE = Pattern.compile(
                "block checksum mismatch: stored.*? = (\\d+), computed = (\\d+), .* offset (\\d+) size (\\d+)");

        /** Throws {@code failure} if it is of another kind. */
        static Mismatch parse(RocksDBException failure) throws RocksDBException {
            Matcher matcher = MESSAGE.matcher(String.valueOf(failure.getMessage()));
            if (!matcher.find()) {
                throw failure;
            }
            return new Mismatch(
                    Long.parseLong(matcher.group(3)),
                    Integer.parseInt(matcher.group(4)),
                    Integer.parseUnsignedInt(matcher.group(2)) - Integer.parseUnsignedInt(matcher.group(1)));
        }
    }

    /**
     * The first damaged data block of a file, or null if there is none.
     *
     * @throws RocksDBException if another part of the file is damaged, or a read fails
     */
    static @Nullable DamagedBlock findFirst(Path file, SstFileMetaData description, Options options)
            throws IOException, RocksDBException {
        try (TableReader reader = new TableReader(file, options)) {
            Mismatch mismatch = reader.scanFrom(description.smallestKey());
            if (mismatch == null) {
                return null;
            }
            BlockBounds bounds = new BlockBounds(reader.unreadStart, Keys.getSuccessor(description.largestKey()))
                    .narrowByIndex(file, mismatch.offset());
            return new DamagedBlock(file, mismatch, bounds.start(), bounds.end());
        }
    }

    /** Overwrites the block durably with one that has no keys. RocksDB itself reports the checksum that this needs. */
    void erase(Options options) throws IOException, RocksDBException {
        writeEmptyBlock(0);
        try (TableReader reader = new TableReader(file, options)) {
            Mismatch newMismatch = reader.scanFrom(start);
            if (newMismatch != null && newMismatch.offset() == mismatch.offset()) {
                writeEmptyBlock(newMismatch.checksumError());
            }
        }
    }

    /**
     * In the layout that separates values from keys, the values can be padding of any length. All fields but the last of each part
     * are 0. RocksDB also accepts a block of zeros, but then reads uninitialized memory.
     *
     * <pre>
     * block   = key* value* restartPoint:4 valuesOffset:4 flagsAndRestartCount:4
     * trailer = compressionType:1 checksum:4
     * </pre>
     */
    private void writeEmptyBlock(int checksum) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(mismatch.length() + TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .position(mismatch.length() - Integer.BYTES)
                .putInt(SEPARATE_VALUES_FLAG | 1)
                .put((byte) 0)
                .putInt(checksum);
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rwd")) {
            output.seek(mismatch.offset());
            output.write(block.array());
        }
    }

    private static final class TableReader implements AutoCloseable {
        private final SstFileReader reader;
        private final ReadOptions readOptions;

        /** The bound below which {@link #scanFrom} has read every key. */
        private byte[] unreadStart = StoreMetadata.ROWS_START;

        TableReader(Path file, Options options) throws RocksDBException {
            reader = new SstFileReader(options);
            try {
                reader.open(file.toString());
            } catch (RocksDBException e) {
                reader.close();
                throw e;
            }
            readOptions = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
        }

        @Nullable
        Mismatch scanFrom(byte[] key) throws RocksDBException {
            unreadStart = key;
            try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
                for (iterator.seek(key); iterator.isValid(); iterator.next()) {
                    unreadStart = Keys.getSuccessor(iterator.key());
                }
                return findMismatch(iterator);
            }
        }

        private @Nullable Mismatch findMismatch(SstFileReaderIterator iterator) throws RocksDBException {
            try {
                iterator.status();
                return null;
            } catch (RocksDBException e) {
                Mismatch mismatch = Mismatch.parse(e);
                if (mismatch.offset() >= reader.getTableProperties().getDataSize()) {
                    throw e;
                }
                return mismatch;
            }
        }

        @Override
        public void close() {
            readOptions.close();
            reader.close();
        }
    }
}
