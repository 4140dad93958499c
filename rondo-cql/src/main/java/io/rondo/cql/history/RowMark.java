package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import java.nio.ByteBuffer;

/**
 * Says that only the writes of one clock have changed a set of rows since the entry {@code startSequence} of the history.
 *
 * @param keysHash identifies the rows
 * @param versionHash of the rows as the last of those writes left them. A write with a request ID updates no mark, so a
 *     mark holds only while this hash matches.
 * @param maxDriverTimestamp the highest one of those writes
 * @param cellsHash the {@link CheckableWrite#hashReplacedCells} of the write with that timestamp
 */
record RowMark(int keysHash, int versionHash, int clockId, int startSequence, long maxDriverTimestamp, int cellsHash) {
    static final int ENCODED_LENGTH = 5 * Integer.BYTES + Long.BYTES;

    static RowMark read(byte[] bytes, int offset) {
        ByteReader reader = new ByteReader(bytes, offset);
        return new RowMark(
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readLong(),
                reader.readInt());
    }

    void write(byte[] bytes, int offset) {
        ByteBuffer.wrap(bytes, offset, ENCODED_LENGTH)
                .putInt(keysHash)
                .putInt(versionHash)
                .putInt(clockId)
                .putInt(startSequence)
                .putLong(maxDriverTimestamp)
                .putInt(cellsHash);
    }
}
