package io.rondo.protocol.host;

import io.rondo.protocol.message.CopyPriority;

/** Spaces the chunks that all engines of a node copy in one direction. Thread-safe. */
public final class Throttle {
    private long bytesPerSecond;
    /** When the rate allows the next chunk, counting only repairs. */
    private long repairDueMicros = Long.MIN_VALUE;
    /** The same, counting all chunks. */
    private long dueMicros = Long.MIN_VALUE;

    Throttle(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    synchronized void setRate(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    /** Counts a finished chunk of {@code byteCount} bytes, and returns the time from now until its copy may continue. */
    public synchronized long reserve(long byteCount, CopyPriority priority, long nowMicros) {
        if (byteCount == 0 || priority == CopyPriority.URGENT) {
            return 0;
        }
        long durationMicros = byteCount * 1_000_000L / bytesPerSecond;
        dueMicros = Math.max(dueMicros + durationMicros, nowMicros);
        if (priority == CopyPriority.MOVE) {
            return dueMicros - nowMicros;
        }
        repairDueMicros = Math.max(repairDueMicros + durationMicros, nowMicros);
        return repairDueMicros - nowMicros;
    }
}
