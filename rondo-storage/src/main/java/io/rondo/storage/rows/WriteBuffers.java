package io.rondo.storage.rows;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.storage.index.GroupIndex;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The two write buffers of an event loop. One is active. The other is frozen, then flushed, and once no read needs it, free.
 * Only the loop changes them, but any thread may call the methods that say so.
 */
final class WriteBuffers implements AutoCloseable {
    private final int loopIndex;
    private final long fullBytes;
    private final AtomicLong lastSequence;
    private final AtomicLong activeBytes = new AtomicLong();

    /** The last writes to {@link #active}. They enter it before it is read or frozen. */
    private final QueuedWrites queuedWrites = new QueuedWrites();

    private WriteBuffer active;
    private WriteBuffer other;
    private long lastPosition;
    private KeyIntervals repairs = KeyIntervals.EMPTY;
    private long repairGeneration;

    /** The number of buffers that were ever frozen, which is also the number of {@link #other} while it is not free. */
    private long freezeCount;

    private long flushCount;
    private List<WriteBuffer> activeAlone;
    private List<WriteBuffer> both;

    private volatile @Nullable FrozenBuffer frozen;
    private volatile long frozenBytes;
    private volatile boolean isOtherFree = true;
    private volatile boolean isFlushNeeded;
    private volatile boolean hasDroppedTokens;

    WriteBuffers(int loopIndex, int fullBytes, long lastSequence, Executor backgroundExecutor) {
        this.loopIndex = loopIndex;
        this.fullBytes = fullBytes;
        this.lastSequence = new AtomicLong(lastSequence);
        // Writes continue for a moment after the buffer is full.
        int usualCapacity = fullBytes + fullBytes / 2;
        active = new WriteBuffer(usualCapacity, backgroundExecutor);
        other = new WriteBuffer(usualCapacity, backgroundExecutor);
        activeAlone = List.of(active);
        both = List.of(other, active);
    }

    /** Adds the writes of one journal record, and returns the sequence of this change, which counts across restarts. */
    long addChange(long journalPosition, List<Write> writes) {
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            if (write instanceof Write.DeleteInterval interval) {
                queuedWrites.moveTo(active);
                active.apply(interval);
                if (Keys.getToken(interval.key()) != Keys.getToken(interval.end())) {
                    hasDroppedTokens = true;
                }
            } else if (queuedWrites.add(write)) {
                queuedWrites.moveTo(active);
            }
        }
        lastPosition = journalPosition;
        activeBytes.setRelease(active.getSizeBytes() + queuedWrites.getSizeBytes());
        lastSequence.setRelease(lastSequence.getPlain() + 1);
        return lastSequence.getPlain();
    }

    void addRepair(Write.DeleteInterval deletion, long generation) {
        if (generation != repairGeneration) {
            repairs = KeyIntervals.EMPTY;
            repairGeneration = generation;
        }
        repairs = repairs.union(deletion.key(), deletion.end());
    }

    void markFlushNeeded() {
        isFlushNeeded = true;
    }

    /** Freezes the active buffer, if it has changes and the other one is free, and returns whether it did. */
    boolean tryFreeze(GroupIndex index) {
        if (!isOtherFree || activeBytes.getPlain() == 0) {
            return false;
        }
        queuedWrites.moveTo(active);
        WriteBuffer buffer = active;
        active = other;
        other = buffer;
        activeAlone = List.of(active);
        both = List.of(other, active);
        freezeCount++;
        isOtherFree = false;
        isFlushNeeded = false;
        hasDroppedTokens = false;
        frozenBytes = activeBytes.getPlain();
        activeBytes.set(0);
        frozen = new FrozenBuffer(
                loopIndex,
                buffer,
                new Watermark(lastSequence.getPlain(), lastPosition),
                repairs,
                repairGeneration,
                index.takeChangedRows(lastSequence.getPlain()));
        repairs = KeyIntervals.EMPTY;
        return true;
    }

    /** Marks the frozen buffer as flushed if {@code stored}, the database's watermark, covers it, and returns whether it did. */
    boolean tryMarkFlushed(Watermark stored) {
        FrozenBuffer buffer = frozen;
        if (buffer == null || buffer.watermark().sequence() > stored.sequence()) {
            return false;
        }
        frozen = null;
        frozenBytes = 0;
        flushCount++;
        return true;
    }

    /** The buffer that is flushed and not yet free, or null. */
    @Nullable
    WriteBuffer findFlushedBuffer() {
        return isOtherFree || frozen != null ? null : other;
    }

    void freeFlushedBuffer() {
        other.clear();
        isOtherFree = true;
    }

    long getFlushCount() {
        return flushCount;
    }

    /** The buffers, oldest first, that the database lacked when {@link #getFlushCount} was {@code earlierFlushCount}. They are valid until the next write. */
    List<WriteBuffer> listBuffersSince(long earlierFlushCount) {
        queuedWrites.moveTo(active);
        return earlierFlushCount < freezeCount ? both : activeAlone;
    }

    /** Any thread may call. */
    @Nullable
    FrozenBuffer getFrozenBuffer() {
        return frozen;
    }

    /** Any thread may call. */
    boolean canFreeze() {
        return isOtherFree;
    }

    /** Any thread may call. */
    boolean isFlushNeeded() {
        return isFlushNeeded;
    }

    /** Whether the active buffer deletes a range of tokens. Any thread may call. */
    boolean hasDroppedTokens() {
        return hasDroppedTokens;
    }

    /** Any thread may call. */
    long getLastSequence() {
        return lastSequence.get();
    }

    /** The size of the active buffer, or 0 if it has no change. Any thread may call. */
    long getActiveBytes() {
        return activeBytes.get();
    }

    /** The size of the frozen buffer, or 0 if there is none. Any thread may call. */
    long getFrozenBytes() {
        return frozenBytes;
    }

    /** The size of the active buffer, where 1 means full. Any thread may call. */
    double getFillRatio() {
        return (double) activeBytes.get() / fullBytes;
    }

    @Override
    public void close() {
        active.close();
        other.close();
    }
}
