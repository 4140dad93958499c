package io.rondo.protocol.runtime;

import io.rondo.protocol.host.Clock;

/** Reads the host's monotonic clock only at every 32nd call, and after {@link #expireReading}. A request would read it a dozen times. */
public final class CachedClock implements Clock {
    private static final int CALLS_PER_READING = 32;

    private final Clock source;
    private long monotonicMicros;
    private int remainingCallCount;

    public CachedClock(Clock source) {
        this.source = source;
    }

    /** Must be called before the engine's thread waits. */
    public void expireReading() {
        remainingCallCount = 0;
    }

    @Override
    public long getMonotonicMicros() {
        if (--remainingCallCount < 0) {
            monotonicMicros = source.getMonotonicMicros();
            remainingCallCount = CALLS_PER_READING;
        }
        return monotonicMicros;
    }

    @Override
    public long getClusterMicros() {
        return source.getClusterMicros();
    }

    @Override
    public long getConfirmationDeadlineMicros() {
        return source.getConfirmationDeadlineMicros();
    }

    @Override
    public boolean isUpgradeComplete() {
        return source.isUpgradeComplete();
    }
}
