package io.rondo.protocol.catchup;

/** Spaces the snapshot chunks of one engine in one direction evenly, at the configured rate. */
final class Throttle {
    private final long bytesPerSecond;
    private final long maxDelayMicros;
    private long freeMicros;

    /** The rate is exceeded where it would delay a chunk by more than {@code maxDelayMicros}. */
    Throttle(long bytesPerSecond, long maxDelayMicros) {
        this.bytesPerSecond = bytesPerSecond;
        this.maxDelayMicros = maxDelayMicros;
    }

    /** Counts a chunk of {@code byteCount} bytes, and returns the time from now until the rate allows it. */
    long reserve(long byteCount, long nowMicros) {
        if (byteCount == 0) {
            return 0;
        }
        long delayMicros =
                Math.min(Math.max(0, freeMicros - nowMicros) + byteCount * 1_000_000L / bytesPerSecond, maxDelayMicros);
        freeMicros = nowMicros + delayMicros;
        return delayMicros;
    }
}
