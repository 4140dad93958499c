package io.rondo.storage;

import io.rondo.storage.journal.SharedJournal;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs the journal's group commits on one thread. No event loop may start one, because even the submission of an asynchronous write
 * blocks on a frozen file system.
 */
final class Committer {
    /** How long the journal must be idle before its last frame is sealed. */
    private static final long SEAL_DELAY_NANOS = 100_000_000;

    private final SharedJournal journal;
    private final DiskDelay diskDelay;
    private final Worker worker;
    private final AtomicLong commitCount = new AtomicLong();
    private final AtomicLong commitNanos = new AtomicLong();
    private volatile long startNanos;
    private volatile boolean isSyncing;
    private long endNanos;

    Committer(SharedJournal journal, DiskDelay diskDelay, Thread.Builder threadBuilder) {
        this.journal = journal;
        this.diskDelay = diskDelay;
        worker = new Worker(threadBuilder, _ -> waitAndCommit());
    }

    void start() {
        worker.start();
    }

    void requestCommit() {
        worker.requestWork();
    }

    long getCommitCount() {
        return commitCount.get();
    }

    long getCommitNanos() {
        return commitNanos.get();
    }

    /** How long the commit in progress has lasted, or 0 if there is none. */
    long getPendingCommitNanos() {
        return isSyncing ? Math.max(0, System.nanoTime() - startNanos) : 0;
    }

    /** Commits what is requested, and seals the log. The loops must have stopped. */
    void stop() throws InterruptedException {
        worker.stop();
        commitFrame(false);
        commitFrame(true);
    }

    private void waitAndCommit() {
        var _ = journal.isSealed()
                ? worker.waitForRequest()
                : worker.waitForRequest(Duration.ofNanos(endNanos + SEAL_DELAY_NANOS - System.nanoTime()));
        commitFrame(System.nanoTime() - endNanos >= SEAL_DELAY_NANOS);
    }

    private void commitFrame(boolean maySeal) {
        startNanos = System.nanoTime();
        isSyncing = true;
        if (maySeal ? journal.writeFrameOrSeal() : journal.writeFrame()) {
            diskDelay.delayWrite();
            journal.syncFrame();
            endNanos = System.nanoTime();
            commitCount.incrementAndGet();
            commitNanos.addAndGet(endNanos - startNanos);
        }
        isSyncing = false;
    }
}
