package io.rondo.protocol.catchup;

import io.rondo.protocol.runtime.Context;

/** Spaces the snapshot chunks of one engine in one direction evenly, at the configured rate. */
final class Throttle {
    private final Context context;
    private final long maxDelayMicros;
    private long freeMicros;

    /** The rate is exceeded where it would delay a chunk by more than {@code maxDelayMicros}. */
    Throttle(Context context, long maxDelayMicros) {
        this.context = context;
        this.maxDelayMicros = maxDelayMicros;
    }

    /** Counts a chunk of {@code byteCount} bytes, and returns the time from now until the rate allows it. */
    long reserve(long byteCount) {
        if (byteCount == 0) {
            return 0;
        }
        long nowMicros = context.getNowMicros();
        long delayMicros = Math.min(
                Math.max(0, freeMicros - nowMicros)
                        + byteCount * 1_000_000L / context.getSettings().snapshotBytesPerSecond(),
                maxDelayMicros);
        freeMicros = nowMicros + delayMicros;
        return delayMicros;
    }
}
