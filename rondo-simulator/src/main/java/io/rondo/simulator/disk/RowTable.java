package io.rondo.simulator.disk;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.simulator.core.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rows of one event loop: those in memory, and the older ones that survive a crash. */
public final class RowTable {
    private record Batch(long journalPosition, List<Write> writes) {}

    private static final class Contents {
        final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        KeyIntervals damage = KeyIntervals.EMPTY;

        void apply(List<Write> writes) {
            for (Write write : writes) {
                write.applyTo(rows);
                if (write instanceof Write.DeleteInterval interval) {
                    damage = damage.subtract(interval.key(), interval.end());
                }
            }
        }

        void copyFrom(Contents other) {
            rows.clear();
            rows.putAll(other.rows);
            damage = other.damage;
        }
    }

    private final Contents flushed = new Contents();
    private final Contents current = new Contents();
    private final Deque<Batch> unflushedBatches = new ArrayDeque<>();
    /** The bounds of damaged blocks whose keys are known, and those keys. */
    private KeyIntervals filterBounds = KeyIntervals.EMPTY;

    private KeyIntervals filterKeys = KeyIntervals.EMPTY;
    private final List<Row> exportedRows = new ArrayList<>();
    private boolean isExportFailing;
    private long flushedPosition;
    private long writtenPosition;
    private boolean isCacheFull;

    public NavigableMap<byte[], byte[]> getRows() {
        return current.rows;
    }

    /** Filters the flushed rows, and the equal ones in memory. Returns the rows that had garbage. */
    public List<Row> compact(RowFilter filter) {
        List<Row> garbageRows = new ArrayList<>();
        new TreeMap<>(flushed.rows).forEach((key, value) -> {
            byte[] keptValue = filter.filterValue(key, value);
            if (!Arrays.equals(keptValue, value)) {
                garbageRows.add(new Row(key, value));
                Write write = keptValue == null ? new Write.Delete(key) : new Write.Put(key, keptValue);
                write.applyTo(flushed.rows);
                if (Arrays.equals(current.rows.get(key), value)) {
                    write.applyTo(current.rows);
                }
            }
        });
        return garbageRows;
    }

    public KeyIntervals getDamage() {
        return current.damage;
    }

    /** The damage after a crash, until the journal is replayed. */
    public KeyIntervals getFlushedDamage() {
        return flushed.damage;
    }

    /** Loses the rows from {@code start} inclusive to {@code end} exclusive. */
    public void addDamage(byte[] start, byte[] end) {
        filterBounds = filterBounds.subtract(start, end);
        for (Contents contents : List.of(current, flushed)) {
            contents.rows.subMap(start, end).clear();
            contents.damage = contents.damage.union(start, end);
        }
    }

    /** Damages an interval in which only {@code lostKeys} are unreadable. Their rows remain, like versions in older files. */
    public void addFilteredDamage(byte[] start, byte[] end, List<byte[]> lostKeys) {
        filterBounds = filterBounds.union(start, end);
        lostKeys.forEach(key -> filterKeys = filterKeys.union(key, Keys.getSuccessor(key)));
        markDamaged(start, end);
    }

    /** Damages an interval and keeps its rows, like those of other files between the keys of a lost file. */
    public void markDamaged(byte[] start, byte[] end) {
        for (Contents contents : List.of(current, flushed)) {
            contents.damage = contents.damage.union(start, end);
        }
    }

    public boolean tryExportRows(List<Row> rows) {
        if (!isExportFailing) {
            exportedRows.addAll(rows);
        }
        return !isExportFailing;
    }

    public List<Row> getExportedRows() {
        return exportedRows;
    }

    public void setExportFailing(boolean isFailing) {
        isExportFailing = isFailing;
    }

    public KeyIntervals getFilteredDamage() {
        return current.damage.intersect(filterBounds);
    }

    public boolean isDamaged(Span span) {
        return current.damage.intersects(span)
                && (span.end() != null || !filterBounds.intersects(span) || filterKeys.intersects(span));
    }

    /** Like the production row store, it skips the replay of writes below the last flushed position. */
    public void write(long journalPosition, List<Write> writes) {
        if (journalPosition < writtenPosition) {
            throw Invariant.NO_INTERNAL_ERROR.createViolation(
                    "journalPosition fell from %d to %d", writtenPosition, journalPosition);
        }
        writtenPosition = journalPosition;
        if (journalPosition >= flushedPosition) {
            current.apply(writes);
            unflushedBatches.add(new Batch(journalPosition, List.copyOf(writes)));
        }
    }

    public long getFlushedPosition() {
        return flushedPosition;
    }

    /** Makes the rows written at {@code journalPosition} durable ahead of earlier writes, as an ingested file is. */
    public void persistOutOfOrder(long journalPosition, List<Write> writes) {
        if (flushedPosition < journalPosition) {
            flushed.apply(writes);
        }
    }

    /** Makes the writes below {@code syncedPosition} durable. */
    public void flush(long syncedPosition) {
        while (getUnflushedPosition() < syncedPosition) {
            Batch batch = unflushedBatches.remove();
            flushed.apply(batch.writes());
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
        current.copyFrom(flushed);
        writtenPosition = 0;
    }

    /** A table with the flushed rows of this one. */
    RowTable createCopy() {
        RowTable copy = new RowTable();
        copy.flushed.copyFrom(flushed);
        copy.flushedPosition = flushedPosition;
        copy.discardUnflushed();
        return copy;
    }

    public boolean isCacheFull() {
        return isCacheFull;
    }

    public void setCacheFull(boolean isFull) {
        isCacheFull = isFull;
    }
}
