package io.rondo.cql.request;

/**
 * Estimates the age of a connection's frames from their driver timestamps, whatever the offset of the client's clock. A clock that
 * falls behind, or a timestamp that the application sets, makes frames look older. Thread-safe.
 */
final class FrameDelays {
    private long minOffsetMicros = Long.MAX_VALUE;

    synchronized void recordFrame(long timestamp, long nowMicros) {
        minOffsetMicros = Math.min(minOffsetMicros, nowMicros - timestamp);
    }

    /** By how much the age of the recorded frame with {@code timestamp} exceeds that at which the fastest one was recorded. */
    synchronized long getDelayMicros(long timestamp, long nowMicros) {
        return nowMicros - timestamp - minOffsetMicros;
    }
}
