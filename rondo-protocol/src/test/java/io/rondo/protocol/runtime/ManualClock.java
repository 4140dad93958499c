package io.rondo.protocol.runtime;

import io.rondo.protocol.host.Clock;

/** A clock that the test advances. */
final class ManualClock implements Clock {
    long nowMicros;

    ManualClock(long nowMicros) {
        this.nowMicros = nowMicros;
    }

    @Override
    public long getClusterMicros() {
        return nowMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return nowMicros;
    }
}
