package io.rondo.protocol.runtime;

import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.ClockGaps;

/** Reads the host's monotonic clock only at every 32nd call, and after {@link #expireReading}. A request would read it a dozen times. */
public final class CachedClock implements Clock {
    private static final int CALLS_PER_READING = 32;

    private final Clock source;
    private ClockGaps gaps = ClockGaps.NONE;
    private long monotonicMicros;
    private long confirmationDeadlineMicros;
    private long maxClusterMicros;
    private boolean wasSettled;
    private boolean couldStartTtl;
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
            wasSettled = source.isSettled();
            couldStartTtl = source.mayStartTtl();
            // If the time steps forward between these two readings, their order makes the maximum too low, not too
            // high.
            long clusterMicros = source.getContinuousMicros();
            confirmationDeadlineMicros = source.getConfirmationDeadlineMicros();
            boolean hasDeadline = confirmationDeadlineMicros != Long.MAX_VALUE;
            monotonicMicros = source.getMonotonicMicros();
            maxClusterMicros =
                    hasDeadline ? clusterMicros + confirmationDeadlineMicros - monotonicMicros : Long.MAX_VALUE;
            remainingCallCount = CALLS_PER_READING;
        }
        return monotonicMicros;
    }

    /** Stops at the confirmation deadline, which a pause of the thread can pass after the caller has checked it. */
    @Override
    public long getClusterMicros() {
        if (remainingCallCount == 0) {
            getMonotonicMicros();
        }
        return gaps.toClusterMicros(Math.min(source.getContinuousMicros(), maxClusterMicros));
    }

    @Override
    public ClockGaps getGaps() {
        return gaps;
    }

    public void setGaps(ClockGaps newGaps) {
        gaps = newGaps;
    }

    @Override
    public long getConfirmationDeadlineMicros() {
        return confirmationDeadlineMicros;
    }

    /** The maximum of a reading from before the time was settled can be behind by a whole outage. */
    @Override
    public boolean mayStartTtl() {
        return couldStartTtl && source.mayStartTtl();
    }

    @Override
    public long getTtlDelayMicros() {
        return source.getTtlDelayMicros();
    }

    @Override
    public boolean isSettled() {
        return wasSettled && source.isSettled();
    }

    @Override
    public boolean mayHaveLegacyTimestamps() {
        return source.mayHaveLegacyTimestamps();
    }
}
