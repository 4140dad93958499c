package io.rondo.protocol.catchup;

/** Spaces the snapshot chunks of one engine in one direction evenly, at the configured rate, or a quarter of it while the engine is busy. */
final class Throttle {
    private static final int BUSY_SLOWDOWN = 4;

    private final long bytesPerSecond;
    private final long maxDelayMicros;
    private long freeMicros;

    /** The rate is exceeded where it would delay a chunk by more than {@code maxDelayMicros}. */
    Throttle(long bytesPerSecond, long maxDelayMicros) {
        this.bytesPerSecond = bytesPerSecond;
        this.maxDelayMicros = maxDelayMicros;
    }

    /** Counts a chunk of {@code byteCount} bytes, and returns the time from now until the rate allows it. */
    long reserve(long byteCount, Load load, long nowMicros) {
        if (byteCount == 0) {
            return 0;
        }
        long durationMicros = byteCount * (load == Load.NORMAL ? 1 : BUSY_SLOWDOWN) * 1_000_000L / bytesPerSecond;
        long delayMicros = Math.min(Math.max(0, freeMicros - nowMicros) + durationMicros, maxDelayMicros);
        freeMicros = nowMicros + delayMicros;
        return delayMicros;
    }
}
