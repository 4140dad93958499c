package io.rondo.cql.activity;

/** The number and duration of finished requests. One thread records without synchronization, so others may read slightly old values. */
public class RequestTotals {
    private long requestCount;
    private long errorCount;
    private long totalMicros;

    void recordRequest(long durationMicros, boolean isError) {
        requestCount++;
        errorCount += isError ? 1 : 0;
        totalMicros += durationMicros;
    }

    final void addTotals(RequestTotals other) {
        requestCount += other.requestCount;
        errorCount += other.errorCount;
        totalMicros += other.totalMicros;
    }

    public final long getRequestCount() {
        return requestCount;
    }

    public final long getErrorCount() {
        return errorCount;
    }

    public final long getTotalMicros() {
        return totalMicros;
    }
}
