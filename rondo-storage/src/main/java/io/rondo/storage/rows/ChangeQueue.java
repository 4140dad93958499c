package io.rondo.storage.rows;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The changes on their way from one event loop to the thread that writes the database. Adding takes no lock, so the loop
 * never waits for that thread, which can be preempted for milliseconds.
 */
final class ChangeQueue {
    private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
    private volatile long addedSequence;
    private boolean hasFailed;
    private volatile long writtenSequence;

    ChangeQueue(long sequence) {
        addedSequence = sequence;
        writtenSequence = sequence;
    }

    void add(Change change) {
        addedSequence = change.sequence();
        changes.add(change);
    }

    long getAddedSequence() {
        return addedSequence;
    }

    /**
     * Moves the changes whose records are below {@code syncedPosition} to {@code batch}, and returns whether it stopped
     * because they had reached {@code maxBytes}.
     */
    boolean moveSyncedChanges(long syncedPosition, long maxBytes, List<Change> batch) {
        long byteCount = 0;
        while (!changes.isEmpty() && changes.element().journalPosition() < syncedPosition) {
            if (byteCount >= maxBytes) {
                return true;
            }
            Change change = changes.remove();
            batch.add(change);
            byteCount += change.sizeBytes();
        }
        return false;
    }

    /** The last change that the database holds. */
    long getWrittenSequence() {
        return writtenSequence;
    }

    synchronized void setWrittenSequence(long sequence) {
        writtenSequence = sequence;
        notifyAll();
    }

    synchronized void markFailed() {
        hasFailed = true;
        notifyAll();
    }

    /** Blocks until the database holds the change {@code sequence}. Throws if it never will. */
    synchronized void waitUntilWritten(long sequence) {
        try {
            while (writtenSequence < sequence) {
                if (hasFailed) {
                    throw new IllegalStateException("the row store has failed");
                }
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the row store", e);
        }
    }
}
