package io.rondo.cql.activity;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The totals of one statement, with a histogram of its latency that has eight buckets for each power of two. */
final class StatementStatistics extends RequestTotals {
    private static final int SUB_BUCKET_BITS = 3;
    private static final int SUB_BUCKET_COUNT = 1 << SUB_BUCKET_BITS;
    /** The narrowest buckets are 16 microseconds wide. */
    private static final int MIN_SHIFT = 4;
    /** Covers 67 s. The last bucket also takes all longer requests. */
    private static final int BUCKET_COUNT = 160;

    private final long[] bucketCounts = new long[BUCKET_COUNT];
    private final RequestTotals[] tableTotals;
    private long maxMicros;

    long lastRequestMicros;
    long nextLogMicros = Long.MIN_VALUE;

    /** @param tableTotals also count each request of this statement */
    StatementStatistics(RequestTotals... tableTotals) {
        this.tableTotals = tableTotals;
    }

    @Override
    void recordRequest(long durationMicros, boolean isError) {
        super.recordRequest(durationMicros, isError);
        int shift = Math.max(MIN_SHIFT, Long.SIZE - 1 - Long.numberOfLeadingZeros(durationMicros) - SUB_BUCKET_BITS);
        bucketCounts[
                Math.min(BUCKET_COUNT - 1, (shift - MIN_SHIFT) * SUB_BUCKET_COUNT + (int) (durationMicros >> shift))]++;
        maxMicros = Math.max(maxMicros, durationMicros);
        for (RequestTotals totals : tableTotals) {
            totals.recordRequest(durationMicros, isError);
        }
    }

    void addStatistics(StatementStatistics other) {
        addTotals(other);
        Arrays.setAll(bucketCounts, index -> bucketCounts[index] + other.bucketCounts[index]);
        maxMicros = Math.max(maxMicros, other.maxMicros);
    }

    /** An upper bound for the latency of {@code fraction} of the requests. */
    long getQuantileMicros(double fraction) {
        long remainingCount =
                (long) Math.ceil(fraction * (double) LongStream.of(bucketCounts).sum());
        for (int index = 0; index < BUCKET_COUNT - 1; index++) {
            remainingCount -= bucketCounts[index];
            if (remainingCount <= 0) {
                int extraShift = Math.max(0, index / SUB_BUCKET_COUNT - 1);
                long upperBound = index + 1L - (long) extraShift * SUB_BUCKET_COUNT;
                return Math.min(maxMicros, upperBound << (MIN_SHIFT + extraShift));
            }
        }
        return maxMicros;
    }
}
