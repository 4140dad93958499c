package io.rondo.membership.runtime;

import io.rondo.membership.host.SystemClock;
import io.rondo.protocol.host.Clock;

/**
 * Cluster time and calendar time, for the engines. Each is the monotonic clock plus an <em>origin</em>: the time at which the
 * monotonic clock was 0. Clocks are compared by their origins, which do not advance. Thread-safe.
 */
public final class ClusterClock implements Clock {
    private final SystemClock system;
    private volatile long originMicros;
    private volatile long calendarOriginMicros;
    private volatile boolean isTrusted;

    public ClusterClock(SystemClock system) {
        this.system = system;
        this.originMicros = getWallOriginMicros();
        this.calendarOriginMicros = originMicros;
    }

    @Override
    public long getClusterMicros() {
        return system.getMonotonicMicros() + originMicros;
    }

    @Override
    public long getCalendarMicros() {
        return system.getMonotonicMicros() + calendarOriginMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return system.getMonotonicMicros();
    }

    /** How far this node's wall clock is ahead of calendar time. */
    public long getOffsetMicros() {
        return getWallOriginMicros() - calendarOriginMicros;
    }

    /** How far cluster time is behind calendar time. */
    public long getLagMicros() {
        return calendarOriginMicros - originMicros;
    }

    /** Whether the node has chosen its cluster time. Until then both times follow the wall clock of the node's start. */
    public boolean isTrusted() {
        return isTrusted;
    }

    public long getOriginMicros() {
        return originMicros;
    }

    public long getCalendarOriginMicros() {
        return calendarOriginMicros;
    }

    public long getWallOriginMicros() {
        return system.getWallMicros() - system.getMonotonicMicros();
    }

    public void setTrustedOrigin(long micros) {
        originMicros = micros;
        isTrusted = true;
    }

    public void setCalendarOrigin(long micros) {
        calendarOriginMicros = micros;
    }
}
