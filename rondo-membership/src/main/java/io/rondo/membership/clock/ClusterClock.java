package io.rondo.membership.clock;

import io.rondo.membership.host.SystemClock;
import io.rondo.protocol.host.Clock;

/** Cluster time, for the engines: the monotonic clock plus an estimated offset. Thread-safe. */
public final class ClusterClock implements Clock {
    private final SystemClock system;
    private volatile long originMicros;
    private volatile boolean isTrusted;

    public ClusterClock(SystemClock system) {
        this.system = system;
        this.originMicros = getWallOriginMicros();
    }

    @Override
    public long getClusterMicros() {
        return system.getMonotonicMicros() + originMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return system.getMonotonicMicros();
    }

    /** How far this node's wall clock is ahead of cluster time. */
    public long getOffsetMicros() {
        return getWallOriginMicros() - originMicros;
    }

    /** Whether other clocks have confirmed the estimate. Until then it follows the wall clock of the node's start. */
    public boolean isTrusted() {
        return isTrusted;
    }

    /** The cluster time at which the monotonic clock was 0. Clocks are compared by their origins, which do not advance. */
    long getOriginMicros() {
        return originMicros;
    }

    long getWallOriginMicros() {
        return system.getWallMicros() - system.getMonotonicMicros();
    }

    void setTrustedOrigin(long micros) {
        originMicros = micros;
        isTrusted = true;
    }
}
