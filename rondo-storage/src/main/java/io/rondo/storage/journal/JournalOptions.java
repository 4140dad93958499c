package io.rondo.storage.journal;

/**
 * The dimensions of a journal.
 *
 * @param loopCount the number of event loops, fixed for the life of the directory
 * @param segmentBytes the preallocated size of a segment file; a larger frame extends the file
 * @param maxSpareSegments the number of empty segments that are kept for reuse
 * @param maxUnflushedBytes the size of released segments that unflushed rows may retain before a flush is requested
 * @param maxUnsyncedBytes the size of a loop's records that may wait for a sync; beyond it the journal fails
 */
public record JournalOptions(
        int loopCount, int segmentBytes, int maxSpareSegments, long maxUnflushedBytes, int maxUnsyncedBytes) {
    /** About ten seconds of a loop's records at peak load. */
    private static final int DEFAULT_MAX_UNSYNCED_BYTES = 256 << 20;

    public JournalOptions(int loopCount, int segmentBytes, int maxSpareSegments, long maxUnflushedBytes) {
        this(loopCount, segmentBytes, maxSpareSegments, maxUnflushedBytes, DEFAULT_MAX_UNSYNCED_BYTES);
    }

    public JournalOptions {
        if (loopCount < 1 || segmentBytes < 1 || maxSpareSegments < 1 || maxUnflushedBytes < 0) {
            throw new IllegalArgumentException(
                    "loopCount %d, segmentBytes %d and maxSpareSegments %d must be positive, and maxUnflushedBytes %d must not be negative"
                            .formatted(loopCount, segmentBytes, maxSpareSegments, maxUnflushedBytes));
        }
    }
}
