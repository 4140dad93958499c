package io.rondo.membership.clock;

import io.rondo.protocol.host.Clock;

/** Cluster time, for the engines. Thread-safe. */
public final class ClusterClock implements Clock {
    @Override
    public long getClusterMicros() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getMonotonicMicros() {
        throw new UnsupportedOperationException();
    }

    /** How far this node's wall clock is ahead of cluster time. */
    public long getOffsetMicros() {
        throw new UnsupportedOperationException();
    }

    public boolean isTrusted() {
        throw new UnsupportedOperationException();
    }
}
