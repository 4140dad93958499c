package io.rondo.simulator.disk;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.simulator.core.Invariant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rows of one event loop: those in memory, and the older ones that survive a crash. */
public final class RowTable {
    private record Batch(long journalPosition, List<Write> writes) {}

    private final NavigableMap<byte[], byte[]> flushedRows = new TreeMap<>(Keys.ORDER);
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
    private final Deque<Batch> unflushedBatches = new ArrayDeque<>();
    private long flushedPosition;
    private long writtenPosition;

    public NavigableMap<byte[], byte[]> getRows() {
        return rows;
    }

    /** Like the production row store, it skips the replay of writes below the last flushed position. */
    public void write(long journalPosition, List<Write> writes) {
        if (journalPosition < writtenPosition) {
            throw Invariant.NO_INTERNAL_ERROR.createViolation(
                    "journalPosition fell from %d to %d", writtenPosition, journalPosition);
        }
        writtenPosition = journalPosition;
        if (journalPosition >= flushedPosition) {
            writes.forEach(write -> write.applyTo(rows));
            unflushedBatches.add(new Batch(journalPosition, List.copyOf(writes)));
        }
    }

    public long getFlushedPosition() {
        return flushedPosition;
    }

    /** Makes the rows written at {@code journalPosition} durable ahead of earlier writes, as an ingested file is. */
    public void persistOutOfOrder(long journalPosition, List<Write> writes) {
        if (flushedPosition < journalPosition) {
            writes.forEach(write -> write.applyTo(flushedRows));
        }
    }

    /** Makes the writes below {@code syncedPosition} durable. */
    public void flush(long syncedPosition) {
        while (getUnflushedPosition() < syncedPosition) {
            Batch batch = unflushedBatches.remove();
            batch.writes().forEach(write -> write.applyTo(flushedRows));
            flushedPosition = batch.journalPosition();
        }
    }

    /** The journal position of the oldest write that a crash would lose, or {@link Long#MAX_VALUE}. */
    public long getUnflushedPosition() {
        return unflushedBatches.isEmpty()
                ? Long.MAX_VALUE
                : unflushedBatches.element().journalPosition();
    }

    public void discardUnflushed() {
        unflushedBatches.clear();
        rows.clear();
        rows.putAll(flushedRows);
        writtenPosition = 0;
    }
}
