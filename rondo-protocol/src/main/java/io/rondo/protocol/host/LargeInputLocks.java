package io.rondo.protocol.host;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Lets the engines of a node hold one very large transaction input at a time.
 *
 * @param execution for gathering the rows of several tokens
 * @param tokenRead for reading those of one token. Its holder waits only for the disk.
 * @param leases for sending, recovering and executing a large transaction
 */
public record LargeInputLocks(PolledLock execution, PolledLock tokenRead, LoopLeases leases) {
    /** A fair lock that never blocks a thread. Any thread may call. */
    public static final class PolledLock {
        /** The interval at which a waiter repeats {@link #tryAcquire}. */
        public static final long POLL_MICROS = 5_000;

        private final SequencedSet<Object> owners = new LinkedHashSet<>();

        /** Queues {@code owner} unless it is queued, and returns whether it is the first. */
        public synchronized boolean tryAcquire(Object owner) {
            owners.add(owner);
            return owners.getFirst().equals(owner);
        }

        /** Removes {@code owner} from the queue, whether it holds the lock or not. */
        public synchronized void release(Object owner) {
            owners.remove(owner);
        }

        public synchronized boolean isContended() {
            return owners.size() > 1;
        }
    }

    public LargeInputLocks() {
        this(new PolledLock(), new PolledLock(), new LoopLeases());
    }
}
