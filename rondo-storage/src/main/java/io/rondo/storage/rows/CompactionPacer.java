package io.rondo.storage.rows;

import org.rocksdb.RateLimiter;

/**
 * Spreads compactions over time. They sleep after each slice of output, so they take neither a loop's core nor the journal's disk
 * for long. So that they cannot starve, their rate doubles with each file by which level 0 exceeds its usual size, or with every
 * eighth flush since they last had no work, whichever is more. One thread at a time may call.
 */
final class CompactionPacer implements AutoCloseable {
    /** About 0.2 ms of work. */
    static final int SLICE_BYTES = 64 << 10;

    private static final long MIN_BYTES_PER_SECOND_AND_LOOP = 16 << 20;
    private static final int MAX_DOUBLINGS = 8;
    private static final int BUSY_FLUSHES_PER_DOUBLING = 8;
    private static final long REFILL_PERIOD_MICROS = 1000;

    private final long minBytesPerSecond;
    private final RateLimiter rateLimiter;
    private long busyFlushCount;

    CompactionPacer(int loopCount) {
        minBytesPerSecond = MIN_BYTES_PER_SECOND_AND_LOOP * loopCount;
        rateLimiter = new RateLimiter(minBytesPerSecond, REFILL_PERIOD_MICROS);
    }

    RateLimiter getRateLimiter() {
        return rateLimiter;
    }

    void countFlush() {
        busyFlushCount++;
    }

    void adjustRate(int level0FileCount, boolean hasWork) {
        busyFlushCount = hasWork ? busyFlushCount : 0;
        long doublingCount =
                Math.max(level0FileCount - DatabaseOptions.LEVEL0_FILES, busyFlushCount / BUSY_FLUSHES_PER_DOUBLING);
        rateLimiter.setBytesPerSecond(minBytesPerSecond << Math.min(doublingCount, MAX_DOUBLINGS));
    }

    @Override
    public void close() {
        rateLimiter.close();
    }
}
