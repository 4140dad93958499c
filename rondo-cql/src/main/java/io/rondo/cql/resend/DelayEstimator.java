package io.rondo.cql.resend;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the age of a connection's writes from their driver timestamps, whatever the offset of the client's clock. A clock that
 * falls behind, or a timestamp that the application sets, makes writes look older for up to two minutes. Thread-safe.
 */
final class DelayEstimator {
    private static final long WINDOW_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Prevents an overflow with the timestamps of an application. */
    private static final long MAX_TIMESTAMP = 1L << 60;

    private long windowEndMicros;
    private long minOffsetMicros = Long.MAX_VALUE;
    private long previousMinOffsetMicros = Long.MAX_VALUE;

    static long getOffsetMicros(long driverTimestamp, long nowMicros) {
        return nowMicros - Math.clamp(driverTimestamp, -MAX_TIMESTAMP, MAX_TIMESTAMP);
    }

    /** Returns how much longer the write has taken to arrive than the fastest recent one. */
    synchronized long recordWrite(long driverTimestamp, long nowMicros) {
        if (nowMicros >= windowEndMicros) {
            previousMinOffsetMicros = minOffsetMicros;
            minOffsetMicros = Long.MAX_VALUE;
            windowEndMicros = nowMicros + WINDOW_MICROS;
        }
        long offsetMicros = getOffsetMicros(driverTimestamp, nowMicros);
        minOffsetMicros = Math.min(minOffsetMicros, offsetMicros);
        return offsetMicros - Math.min(minOffsetMicros, previousMinOffsetMicros);
    }
}
