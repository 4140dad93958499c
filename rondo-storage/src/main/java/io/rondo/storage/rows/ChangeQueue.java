package io.rondo.storage.rows;

import java.util.ArrayDeque;
import java.util.List;

/** The changes on their way from one event loop to the thread that writes the database. Thread-safe. */
final class ChangeQueue {
    private final ArrayDeque<Change> changes = new ArrayDeque<>();
    private long addedSequence;
    private boolean hasFailed;
    private volatile long writtenSequence;

    ChangeQueue(long sequence) {
        addedSequence = sequence;
        writtenSequence = sequence;
    }

    synchronized void add(Change change) {
        changes.add(change);
        addedSequence = change.sequence();
    }

    synchronized long getAddedSequence() {
        return addedSequence;
    }

    /**
     * Moves the changes whose records are below {@code syncedPosition} to {@code batch}, and returns whether it stopped
     * because they had reached {@code maxBytes}.
     */
    synchronized boolean moveSyncedChanges(long syncedPosition, long maxBytes, List<Change> batch) {
        long byteCount = 0;
        while (!changes.isEmpty() && changes.getFirst().journalPosition() < syncedPosition) {
            if (byteCount >= maxBytes) {
                return true;
            }
            Change change = changes.removeFirst();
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
