package io.rondo.workload.load;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Finds the longest part of the measured interval in which no request of any worker succeeded. Thread-safe. */
final class StallDetector {
    /** Limits writes to the shared state to one per interval. */
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final AtomicLong lastSuccessNanos;
    private final AtomicLong longestStallNanos = new AtomicLong();

    StallDetector(long startNanos) {
        this.lastSuccessNanos = new AtomicLong(startNanos);
    }

    void recordSuccess(long nowNanos) {
        long previousNanos = lastSuccessNanos.get();
        if (nowNanos - previousNanos >= RESOLUTION_NANOS && lastSuccessNanos.compareAndSet(previousNanos, nowNanos)) {
            longestStallNanos.accumulateAndGet(nowNanos - previousNanos, Math::max);
        }
    }

    long getLongestStallNanos(long endNanos) {
        return Math.max(longestStallNanos.get(), endNanos - lastSuccessNanos.get());
    }
}
