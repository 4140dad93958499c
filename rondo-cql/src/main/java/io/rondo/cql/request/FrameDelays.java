package io.rondo.cql.request;

/** Estimates the age of a connection's frames from their driver timestamps, whatever the offset of the client's clock. Thread-safe. */
final class FrameDelays {
    /** The offset may rise by this fraction of the elapsed time, which exceeds the drift of any clock. */
    private static final int DRIFT_DIVISOR = 1000;

    private boolean hasFrame;
    private long minOffsetMicros;
    private long fastestFrameMicros;

    synchronized void recordFrame(long timestamp, long nowMicros) {
        long offsetMicros = nowMicros - timestamp;
        if (!hasFrame || getDelayMicros(timestamp, nowMicros) < 0) {
            hasFrame = true;
            minOffsetMicros = offsetMicros;
            fastestFrameMicros = nowMicros;
        }
    }

    /** By how much the age of the frame with {@code timestamp} exceeds that at which the fastest one was recorded. */
    synchronized long getDelayMicros(long timestamp, long nowMicros) {
        return nowMicros - timestamp - minOffsetMicros - (nowMicros - fastestFrameMicros) / DRIFT_DIVISOR;
    }
}
