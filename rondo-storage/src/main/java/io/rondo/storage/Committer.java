package io.rondo.storage;

import io.rondo.storage.journal.DirectWriter;
import io.rondo.storage.journal.SharedJournal;
import io.rondo.storage.linux.AioContext;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs the journal's group commits, one at a time. Whichever event loop finds none in progress submits the next, and
 * whichever finds it complete publishes it, so that no request waits for another thread to get a CPU.
 *
 * <p>A thread does all that may block: buffered writes, the seal of an idle log, and every commit while the disk is slow,
 * since a submission can then wait in the kernel. See journal/direct-journal.md.
 */
public final class Committer {
    /** How long the journal must be idle before its last frame is sealed. */
    private static final long SEAL_DELAY_NANOS = 100_000_000;

    private static final long SLOW_COMMIT_NANOS = 20_000_000;
    private static final long SLOW_PERIOD_NANOS = 500_000_000;
    private static final long NO_COMMIT = -1;

    private final SharedJournal journal;
    private final @Nullable DirectWriter writer;
    private final DiskDelay diskDelay;
    private final Runnable wakeAnyLoop;
    private final Worker worker;

    /** Held from the start of a commit to its end, which may be on another thread. */
    private final AtomicBoolean isCommitting = new AtomicBoolean();

    /** The number of the commit that the kernel is writing for a loop. The thread that takes it finishes the commit. */
    private final AtomicLong submittedCommit = new AtomicLong(NO_COMMIT);

    /** Whether a loop has started a commit that needs a buffered write. */
    private final AtomicBoolean hasBlockingCommit = new AtomicBoolean();

    private final AtomicLong commitCount = new AtomicLong();
    private final AtomicLong commitNanos = new AtomicLong();
    private volatile boolean hasRequest;
    private volatile boolean isPolledByLoops;
    private volatile boolean isDiskSlow;
    private volatile boolean isSealed = true;
    private volatile long endNanos;

    // Written under isCommitting.
    private volatile long startNanos;
    private volatile boolean isSyncing;
    private long slowPeriodEndNanos = System.nanoTime();

    /** @param writer the one that the files of {@code journal} use, if any */
    Committer(
            SharedJournal journal,
            @Nullable DirectWriter writer,
            DiskDelay diskDelay,
            Thread.Builder threadBuilder,
            Runnable wakeAnyLoop) {
        this.journal = journal;
        this.writer = writer;
        this.diskDelay = diskDelay;
        this.wakeAnyLoop = wakeAnyLoop;
        worker = new Worker(threadBuilder, _ -> commitOnThread());
    }

    /** Publishes a commit that the kernel has completed. Never blocks. {@link #submitCommit} must follow before the loop waits. */
    public void reapCommit() {
        long commit = submittedCommit.get();
        if (commit != NO_COMMIT
                && writer != null
                && writer.isWriteComplete()
                && submittedCommit.compareAndSet(commit, NO_COMMIT)) {
            finishCommit();
        }
    }

    /**
     * Starts a commit if one is requested and none is in progress. Either every loop calls this at the end of each iteration,
     * or none ever does.
     *
     * @param eventDescriptor an eventfd whose signal makes the calling loop run an iteration
     */
    public void submitCommit(int eventDescriptor) {
        if (writer == null) {
            return;
        }
        if (!isPolledByLoops) {
            isPolledByLoops = true;
        }
        while (hasRequest && !isThreadResponsible() && isCommitting.compareAndSet(false, true)) {
            if (!startCommit(eventDescriptor, false)) {
                continue;
            }
            if (writer.hasWriteInFlight()) {
                submittedCommit.set(commitCount.get());
            } else {
                hasBlockingCommit.set(true);
                worker.requestWork();
            }
        }
        if (hasRequest && diskDelay.isActive()) {
            worker.requestWork();
        }
    }

    void start() {
        worker.start();
    }

    void requestCommit() {
        hasRequest = true;
        if (isThreadResponsible()) {
            worker.requestWork();
        }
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
        if (isCommitting.get() && !journal.hasFailed()) {
            finishCommit();
        }
        commitBlocking(false);
        commitBlocking(true);
    }

    private boolean isThreadResponsible() {
        return !isPolledByLoops || isDiskSlow || diskDelay.isActive();
    }

    private void commitOnThread() {
        long remainingNanos = isCommitting.get() ? SEAL_DELAY_NANOS : endNanos + SEAL_DELAY_NANOS - System.nanoTime();
        var _ = (isSealed || journal.hasFailed())
                ? worker.waitForRequest()
                : worker.waitForRequest(Duration.ofNanos(remainingNanos));
        if (hasBlockingCommit.getAndSet(false)) {
            finishCommit();
        }
        boolean isSealDue = !isSealed && System.nanoTime() - endNanos >= SEAL_DELAY_NANOS;
        if (isSealDue || (hasRequest && isThreadResponsible())) {
            commitBlocking(isSealDue);
        }
        if (hasRequest && !isThreadResponsible()) {
            wakeAnyLoop.run();
        }
    }

    private void commitBlocking(boolean maySeal) {
        if (isCommitting.compareAndSet(false, true) && startCommit(AioContext.NO_EVENT_DESCRIPTOR, maySeal)) {
            diskDelay.delayWrite();
            finishCommit();
        }
    }

    /** Returns whether {@link #finishCommit} must follow. Otherwise there is nothing to write, and the commit has ended. */
    private boolean startCommit(int eventDescriptor, boolean maySeal) {
        hasRequest = false;
        startNanos = System.nanoTime();
        isSyncing = true;
        if (writer != null) {
            writer.setEventDescriptor(eventDescriptor);
        }
        boolean hasFrame = maySeal ? journal.writeFrameOrSeal() : journal.writeFrame();
        if (!hasFrame) {
            releaseCommit(false);
        }
        return hasFrame;
    }

    private void finishCommit() {
        journal.syncFrame();
        endNanos = System.nanoTime();
        commitCount.incrementAndGet();
        commitNanos.addAndGet(endNanos - startNanos);
        if (endNanos - startNanos > SLOW_COMMIT_NANOS) {
            slowPeriodEndNanos = endNanos + SLOW_PERIOD_NANOS;
        }
        isDiskSlow = endNanos - slowPeriodEndNanos < 0;
        boolean wasSealed = isSealed;
        isSealed = journal.isSealed();
        releaseCommit(wasSealed);
    }

    private void releaseCommit(boolean startsSealTimer) {
        isSyncing = false;
        isCommitting.set(false);
        if (startsSealTimer || (hasRequest && isThreadResponsible())) {
            worker.requestWork();
        }
    }
}
