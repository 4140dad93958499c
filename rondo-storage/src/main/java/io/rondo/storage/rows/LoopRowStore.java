package io.rondo.storage.rows;

import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's view of the {@link SharedRowStore}. A change stays in the overlay until the database holds it and
 * every read that began before then has finished.
 */
public final class LoopRowStore implements RowStore {
    private final RowDatabase database;
    private final RowStoreHost host;
    private final int loopIndex;
    private final long maxBacklogBytes;
    private final long recoveredPosition;
    private final ChangeQueue queue;
    private final Overlay overlay = new Overlay();
    private final RowCache cache;
    private final RowReader reader;
    private final RowImporter importer;

    /** The changes in the overlay, oldest first. */
    private final ArrayDeque<Change> changes = new ArrayDeque<>();

    private final AtomicLong backlogBytes = new AtomicLong();
    private long lastSequence;
    private long lastPosition;

    LoopRowStore(RowStoreOptions options, RowDatabase database, RowStoreHost host, int loopIndex, Watermark watermark) {
        this.database = database;
        this.host = host;
        this.loopIndex = loopIndex;
        maxBacklogBytes = options.maxBacklogBytes();
        recoveredPosition = watermark.journalPosition();
        lastSequence = watermark.sequence();
        queue = new ChangeQueue(lastSequence);
        cache = new RowCache(options.rowCacheBytes(), host::executeScan);
        reader = new RowReader(database, host, loopIndex, overlay, cache, queue, this::trimOverlay);
        importer = new RowImporter(database, host, loopIndex, cache, this::addEmptyChange);
    }

    @Override
    public void write(long journalPosition, List<Write> writes) {
        if (journalPosition < lastPosition) {
            throw new IllegalArgumentException(
                    "journalPosition " + journalPosition + " is below the previous one, " + lastPosition);
        }
        for (Write write : writes) {
            if (write instanceof Write.DeleteInterval interval
                    && Keys.ORDER.compare(interval.key(), interval.end()) >= 0) {
                throw new IllegalArgumentException("the end of a deleted interval must be above its key");
            }
        }
        lastPosition = journalPosition;
        boolean isReplaying = host.isReplaying(loopIndex);
        // Several changes can share a position, so those at the recovered position itself may be incomplete.
        if (writes.isEmpty() || (isReplaying && journalPosition < recoveredPosition)) {
            return;
        }
        Change change =
                Change.of(++lastSequence, journalPosition, writes, isReplaying ? List.of() : markRepaired(writes));
        overlay.add(change);
        cache.apply(change.writes());
        changes.add(change);
        backlogBytes.setRelease(backlogBytes.getPlain() + change.sizeBytes());
        queue.add(change);
        host.requestBatch();
        if (isReplaying && isBacklogged()) {
            limitReplayBacklog();
        }
    }

    /** A replayed deletion repairs nothing, because the files that were ingested after it may be lost. */
    private List<Write.DeleteInterval> markRepaired(List<Write> writes) {
        if (getDamage().isEmpty()) {
            return List.of();
        }
        List<Write.DeleteInterval> repairs = new ArrayList<>();
        for (Write write : writes) {
            if (write instanceof Write.DeleteInterval deletion
                    && getDamage().intersects(deletion.key(), deletion.end())) {
                database.markRepaired(deletion);
                repairs.add(deletion);
            }
        }
        return repairs;
    }

    /** A replaying loop runs no tasks and cannot refuse writes, but it serves nobody either, so it may wait. */
    private void limitReplayBacklog() {
        Change oldestChange = changes.getFirst();
        if (oldestChange.journalPosition() < host.getSyncedPosition(loopIndex)) {
            queue.waitUntilWritten(oldestChange.sequence());
            trimOverlay();
        }
    }

    @Override
    public void read(List<Span> spans, long maxBytes, Consumer<@Nullable List<Page>> callback) {
        reader.read(spans, maxBytes, callback);
    }

    @Override
    public KeyIntervals getDamage() {
        return database.getDamage();
    }

    @Override
    public void flush(long writePosition, long journalPosition, Runnable onFlushed) {
        importer.flush(writePosition, journalPosition, onFlushed);
    }

    @Override
    public RowFile createFile() {
        return importer.createFile();
    }

    @Override
    public void requireVersion(long version) {
        importer.requireVersion(version);
    }

    private long addEmptyChange(long journalPosition, @Nullable Path file) {
        lastPosition = journalPosition;
        Change change = new Change(++lastSequence, lastPosition, List.of(), List.of(), file, 0);
        changes.add(change);
        queue.add(change);
        host.requestBatch();
        return change.sequence();
    }

    @Override
    public boolean isBacklogged() {
        return backlogBytes.getPlain() > maxBacklogBytes;
    }

    /** Removes the changes that the database holds and no read needs. Runs on the event loop. */
    void trimOverlay() {
        long sequence = reader.getRemovableSequence();
        if (changes.isEmpty() || changes.getFirst().sequence() > sequence) {
            return;
        }
        overlay.removeThrough(sequence);
        long byteCount = backlogBytes.getPlain();
        while (!changes.isEmpty() && changes.getFirst().sequence() <= sequence) {
            byteCount -= changes.removeFirst().sizeBytes();
        }
        backlogBytes.setRelease(byteCount);
        importer.onTrimmed(sequence);
    }

    /** The journal position of the last write that the database held when it was opened. */
    public long getRecoveredPosition() {
        return recoveredPosition;
    }

    public long getBacklogBytes() {
        return backlogBytes.get();
    }

    public long getReadCount(ReadSource source) {
        return reader.getReadCount(source);
    }

    ChangeQueue getQueue() {
        return queue;
    }

    void close() {
        cache.close();
    }
}
