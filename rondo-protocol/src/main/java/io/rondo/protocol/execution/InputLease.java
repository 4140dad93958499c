package io.rondo.protocol.execution;

import io.rondo.protocol.host.LargeInputLocks.PolledLock;
import io.rondo.protocol.runtime.Scheduler;

/**
 * One {@link Execution}'s use of {@code LargeInputLocks.execution}. Its missing rows may wait for a transaction that needs the lock
 * too, or for a lost majority. So a holder that gets no rows while others wait gives up its own rows and queues again.
 */
final class InputLease {
    private static final long MAX_IDLE_MICROS = 120_000_000;

    private final PolledLock lock;
    private final Scheduler scheduler;
    private final Runnable onRevoked;
    private final Runnable onAcquired;
    private Scheduler.Timer timer = Scheduler.Timer.NONE;

    /** Doubles with each revocation, so that a slow transfer ends eventually. */
    private long idleMicros;

    private long lastRowsMicros;
    private boolean isWaiting;

    /**
     * @param onRevoked must discard the rows
     * @param onAcquired runs when the wait after {@code onRevoked} has ended
     */
    InputLease(PolledLock lock, Scheduler scheduler, long idleMicros, Runnable onRevoked, Runnable onAcquired) {
        this.lock = lock;
        this.scheduler = scheduler;
        this.idleMicros = idleMicros;
        this.onRevoked = onRevoked;
        this.onAcquired = onAcquired;
    }

    boolean isWaiting() {
        return isWaiting;
    }

    /** Whether rows have arrived so recently that repeating a request would only multiply the transfers. */
    boolean isAdvancing() {
        return scheduler.getNowMicros() - lastRowsMicros < idleMicros / 2;
    }

    /** Takes or keeps the lock, because further rows have arrived. Otherwise revokes the rows and starts to wait. */
    void renew() {
        lastRowsMicros = scheduler.getNowMicros();
        pollLock();
    }

    private void pollLock() {
        timer.cancel();
        boolean wasWaiting = isWaiting;
        isWaiting = !lock.tryAcquire(this);
        timer = isWaiting
                ? scheduler.schedule(PolledLock.POLL_MICROS, this::pollLock)
                : scheduler.schedule(idleMicros, this::onIdle);
        if (isWaiting != wasWaiting) {
            (isWaiting ? onRevoked : onAcquired).run();
        }
    }

    void release() {
        timer.cancel();
        lock.release(this);
    }

    private void onIdle() {
        if (lock.isContended()) {
            lock.release(this);
            idleMicros = Math.min(2 * idleMicros, MAX_IDLE_MICROS);
        }
        pollLock();
    }
}
