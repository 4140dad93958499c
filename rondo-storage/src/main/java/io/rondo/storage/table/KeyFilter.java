package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/**
 * The Bloom filter of a file's keys and tokens. All bits of one hash are in one cache line.
 *
 * <pre>filter = line:64* 0xFF 0 probeCount:1 reserved:2</pre>
 */
final class KeyFilter {
    static final int LINE_BYTES = 64;
    private static final int BIT_INDEX_BITS = 9;
    private static final int METADATA_BYTES = 5;
    private static final int MAX_PROBE_COUNT = 30;
    private static final int PROBE_MULTIPLIER = 0x9E3779B9;

    private final MemorySegment bytes;
    private final long lineCount;
    private final int probeCount;

    KeyFilter(MemorySegment bytes) throws UnreadableTableException {
        this.bytes = bytes;
        lineCount = bytes.byteSize() / LINE_BYTES;
        byte[] metadata = bytes.asSlice(lineCount * LINE_BYTES).toArray(JAVA_BYTE);
        if (lineCount == 0
                || metadata.length != METADATA_BYTES
                || metadata[0] != -1
                || metadata[1] != 0
                || Byte.toUnsignedInt(metadata[2]) > MAX_PROBE_COUNT) {
            throw new UnreadableTableException("unsupported kind of filter");
        }
        probeCount = metadata[2];
    }

    /** 0 if {@code hash} is certainly absent. It takes no branch, so the cache misses of consecutive calls overlap. */
    int getFirstBit(long hash) {
        return getBit(hash, (int) (hash >>> Integer.SIZE));
    }

    boolean mayContain(long hash) {
        int bits = 1;
        int probeHash = (int) (hash >>> Integer.SIZE);
        for (int probe = 0; probe < probeCount && bits != 0; probe++, probeHash *= PROBE_MULTIPLIER) {
            bits &= getBit(hash, probeHash);
        }
        return bits != 0;
    }

    private int getBit(long hash, int probeHash) {
        long lineOffset = ((Integer.toUnsignedLong((int) hash) * lineCount) >>> Integer.SIZE) * LINE_BYTES;
        int bitIndex = probeHash >>> (Integer.SIZE - BIT_INDEX_BITS);
        return (bytes.get(JAVA_BYTE, lineOffset + bitIndex / Byte.SIZE) >> (bitIndex % Byte.SIZE)) & 1;
    }

    byte[] toArray() {
        return bytes.toArray(JAVA_BYTE);
    }

    long getSizeBytes() {
        return bytes.byteSize();
    }
}
