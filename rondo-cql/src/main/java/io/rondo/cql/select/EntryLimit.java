package io.rondo.cql.select;

/** The number of index entries that the snapshots of an {@link IndexReader} read. */
final class EntryLimit {
    /** Up to so many rows with one value are read as one snapshot. */
    static final int MAX_SNAPSHOT_ROWS = 500;

    /** Enough to show that more rows have the value, also if a few entries are stale or new. */
    private static final int CHUNK_COUNT = 512;

    private static final int MAX_COUNT = 2 * CHUNK_COUNT;
    private static final int GROWTH_FACTOR = 4;

    private int count;

    /** The lowest count whose rows were too large for a snapshot. */
    private int excessiveCount = Integer.MAX_VALUE;

    int getCount() {
        return count;
    }

    void startChunk(long entryDemand) {
        count = (int) Math.min(entryDemand, Math.clamp(excessiveCount / GROWTH_FACTOR, 1, CHUNK_COUNT));
    }

    /** Whether {@link #startChunk} would set no higher count for any demand. */
    boolean isFullChunk() {
        return count >= Math.min(CHUNK_COUNT, excessiveCount / GROWTH_FACTOR);
    }

    boolean tryRaise() {
        int previousCount = count;
        count = Math.min(
                Math.min(count < CHUNK_COUNT ? CHUNK_COUNT : MAX_COUNT, GROWTH_FACTOR * count),
                count + (excessiveCount - count) / 2);
        return count > previousCount;
    }

    /** Records that the rows of {@code entryCount} entries are too large. */
    void lowerBelow(int entryCount) {
        excessiveCount = Math.min(count, entryCount);
        count = Math.max(1, excessiveCount / GROWTH_FACTOR);
    }

    /** The rows that were too large may have been those of the deleted entries. */
    void recordDeletion() {
        excessiveCount = Integer.MAX_VALUE;
    }
}
