package io.rondo.protocol.state;

import io.rondo.protocol.host.Clock;

/**
 * The current time of one range. That is cluster time, unless the range holds timestamps from far in the future, as wrong clocks
 * left them in release 0.4.0. Its time then advances from those with the monotonic clock. It would otherwise stand still until
 * cluster time arrives, and no cell would expire.
 */
public final class RangeClock {
    /** Cluster time passes a smaller lead soon enough. After a full stop it can have such a lag behind the timestamps. */
    public static final long MIN_LEAD_MICROS = 900_000_000;

    private static final long NO_LEAD = Long.MIN_VALUE;

    /** The range's time when the monotonic clock was 0. */
    private long originMicros = NO_LEAD;

    long computeCurrentMicros(Clock clock, long latestTimestampMicros) {
        long clusterMicros = clock.getClusterMicros();
        if (originMicros != NO_LEAD || latestTimestampMicros > clusterMicros + MIN_LEAD_MICROS) {
            long monotonicMicros = clock.getMonotonicMicros();
            originMicros = Math.max(originMicros, latestTimestampMicros - monotonicMicros);
            if (originMicros + monotonicMicros > clusterMicros + MIN_LEAD_MICROS) {
                return originMicros + monotonicMicros;
            }
            originMicros = NO_LEAD;
        }
        return clusterMicros;
    }
}
