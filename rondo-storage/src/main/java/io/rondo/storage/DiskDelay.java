package io.rondo.storage;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** An injected fault that lengthens the writes of the journal and the row store. Thread-safe. */
public final class DiskDelay {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private volatile LongSupplier delayMicros = () -> 0;

    public void setSource(LongSupplier newDelayMicros) {
        delayMicros = newDelayMicros;
    }

    /** Blocks for the delay of one write. A change of the delay also applies to a call in progress. */
    void delayWrite() {
        long startNanos = System.nanoTime();
        for (long nanos = getRemainingNanos(startNanos); nanos > 0; nanos = getRemainingNanos(startNanos)) {
            LockSupport.parkNanos(Math.min(nanos, POLL_NANOS));
        }
    }

    private long getRemainingNanos(long startNanos) {
        return startNanos + TimeUnit.MICROSECONDS.toNanos(delayMicros.getAsLong()) - System.nanoTime();
    }
}
