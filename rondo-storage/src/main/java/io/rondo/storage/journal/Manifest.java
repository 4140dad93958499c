package io.rondo.storage.journal;

import io.rondo.storage.CorruptStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The file that says which segments make up the journal.
 *
 * @param startPositions each loop's first retained position
 * @param syncedPositions positions that each loop had synced before this manifest was written
 * @param flushedWriteCount the {@link FlushTracker#getFlushedWriteCount} on which {@code startPositions} rely
 * @param entries the segments in log order, the spare ones last
 */
record Manifest(long[] startPositions, long[] syncedPositions, long flushedWriteCount, List<Entry> entries) {
    static final String FILE_NAME = "manifest";

    private static final int MAGIC = 0x524A4E4C;
    /** Version 1 has the same layout, but its readers know neither the salted frame checksum nor the newer records. Version 2 has no attachments. */
    private static final int VERSION = 3;

    private static final int HEADER_BYTES = 24;

    record Entry(long fileNumber, long salt) {
        String getFileName() {
            return Segment.FILE_PREFIX + fileNumber;
        }
    }

    static Manifest createEmpty(int loopCount) {
        long[] positions = new long[loopCount];
        Arrays.fill(positions, Frames.FIRST_POSITION);
        return new Manifest(positions, positions, 0, List.of());
    }

    byte[] encode() {
        int length = HEADER_BYTES + 2 * Long.BYTES * (startPositions.length + entries.size());
        ByteBuffer buffer = ByteBuffer.allocate(length + Integer.BYTES);
        buffer.putInt(MAGIC).putInt(VERSION).putInt(startPositions.length).putInt(entries.size());
        buffer.putLong(flushedWriteCount);
        for (int loopIndex = 0; loopIndex < startPositions.length; loopIndex++) {
            buffer.putLong(startPositions[loopIndex]).putLong(syncedPositions[loopIndex]);
        }
        for (Entry entry : entries) {
            buffer.putLong(entry.fileNumber()).putLong(entry.salt());
        }
        return buffer.putInt(Frames.computeChecksum(buffer.array(), 0, length)).array();
    }

    /** Every version starts with the magic number and the version, and ends with a checksum of what precedes it. */
    static Manifest decode(byte[] bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int length = bytes.length - Integer.BYTES;
        if (length < HEADER_BYTES
                || buffer.getInt(length) != Frames.computeChecksum(bytes, 0, length)
                || buffer.getInt() != MAGIC) {
            throw new CorruptStorageException("the journal's " + FILE_NAME + " file is damaged");
        }
        int version = buffer.getInt();
        if (version < 1 || version > VERSION) {
            throw new IOException(
                    "the journal has format version " + version + "; supported versions: 1 to " + VERSION);
        }
        int loopCount = buffer.getInt();
        int entryCount = buffer.getInt();
        long flushedWriteCount = buffer.getLong();
        long[] startPositions = new long[loopCount];
        long[] syncedPositions = new long[loopCount];
        for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
            startPositions[loopIndex] = buffer.getLong();
            syncedPositions[loopIndex] = buffer.getLong();
        }
        List<Entry> entries = new ArrayList<>();
        for (int i = 0; i < entryCount; i++) {
            entries.add(new Entry(buffer.getLong(), buffer.getLong()));
        }
        return new Manifest(startPositions, syncedPositions, flushedWriteCount, entries);
    }
}
