package io.rondo.protocol.ring;

import io.rondo.protocol.row.Keys;

/**
 * The division of the token ring into equal ranges, fixed when the cluster is created. The range with index
 * {@code dataRangeCount} holds {@link #METADATA_TOKEN} alone.
 *
 * @param dataRangeCount a power of two, at least 2
 */
public record Ranges(int dataRangeCount) {
    /** The token of the metadata partition. The partitioner never produces it. */
    public static final long METADATA_TOKEN = Long.MIN_VALUE;

    public Ranges {
        if (dataRangeCount < 2 || Integer.bitCount(dataRangeCount) != 1) {
            throw new IllegalArgumentException("dataRangeCount must be a power of two above 1: " + dataRangeCount);
        }
    }

    /** The number of ranges, the metadata range included. */
    public int getCount() {
        return dataRangeCount + 1;
    }

    public int getMetadataRange() {
        return dataRangeCount;
    }

    public int getRange(long token) {
        return token == METADATA_TOKEN ? dataRangeCount : (int) ((token ^ Long.MIN_VALUE) >>> getShift());
    }

    public long getFirstToken(int range) {
        if (range == dataRangeCount) {
            return METADATA_TOKEN;
        }
        return range == 0 ? METADATA_TOKEN + 1 : ((long) range << getShift()) ^ Long.MIN_VALUE;
    }

    public long getLastToken(int range) {
        return range == dataRangeCount ? METADATA_TOKEN : (((range + 1L) << getShift()) - 1) ^ Long.MIN_VALUE;
    }

    /** The inclusive lower bound of the keys of {@code range}. */
    public byte[] getStartKey(int range) {
        return Keys.getTokenStart(getFirstToken(range));
    }

    /** The exclusive upper bound of the keys of {@code range}. */
    public byte[] getEndKey(int range) {
        return Keys.getTokenEnd(getLastToken(range));
    }

    /** The event loop that owns {@code range} in a node with {@code loopCount} loops. */
    public static int getLoopIndex(int range, int loopCount) {
        return range % loopCount;
    }

    private int getShift() {
        return Long.numberOfLeadingZeros(dataRangeCount) + 1;
    }
}
