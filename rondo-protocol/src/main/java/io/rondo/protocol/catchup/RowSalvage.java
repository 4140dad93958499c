package io.rondo.protocol.catchup;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.RowExporter;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Ends the damage that {@code recover-range} has given up. It keeps each row that is known to be current. Any other readable row
 * may be a version that a lost write had replaced, so it is exported durably and then deleted. Progress is not durable: after a
 * restart or a failed export the remaining keys are still damaged, and the operator repeats the command.
 */
final class RowSalvage {
    private final Settings settings;
    private final Ring ring;
    private final Outbox outbox;
    private final RowStore rowStore;
    private final RowExporter exporter;
    private final ReplicaState state;
    private final Predicate<RangeState> writeCondition;

    /** The rows that transactions have written to damaged keys of {@link #pendingKeys} since the loss. */
    private final NavigableMap<byte[], byte[]> laterRows = new TreeMap<>(Keys.ORDER);

    /** The keys of the current chunk whose rows are exported. */
    private final Set<byte[]> exportedKeys = new TreeSet<>(Keys.ORDER);

    private KeyIntervals pendingKeys = KeyIntervals.EMPTY;

    /** The part of {@link #pendingKeys} that had no filter at the loss. */
    private KeyIntervals unfilteredKeys = KeyIntervals.EMPTY;

    private boolean isRunning;

    RowSalvage(
            Settings settings,
            Ring ring,
            Outbox outbox,
            RowStore rowStore,
            RowExporter exporter,
            ReplicaState state,
            Predicate<RangeState> writeCondition) {
        this.settings = settings;
        this.ring = ring;
        this.outbox = outbox;
        this.rowStore = rowStore;
        this.exporter = exporter;
        this.state = state;
        this.writeCondition = writeCondition;
    }

    void addRange(int rangeIndex) {
        KeyIntervals damage = rowStore.getDamage()
                .intersect(
                        ring.getRanges().getStartKey(rangeIndex),
                        ring.getRanges().getEndKey(rangeIndex));
        KeyIntervals unfilteredDamage = damage;
        for (Write.DeleteInterval interval :
                damage.intersect(rowStore.getFilteredDamage()).toDeletions()) {
            pendingKeys = pendingKeys.union(interval.key(), interval.end());
            unfilteredDamage = unfilteredDamage.subtract(interval.key(), interval.end());
        }
        for (Write.DeleteInterval interval : unfilteredDamage.toDeletions()) {
            if (isMetadataRange(rangeIndex)) {
                state.getCopyWriter().replaceRows(rangeIndex, List.of(interval));
            } else {
                pendingKeys = pendingKeys.union(interval.key(), interval.end());
                unfilteredKeys = unfilteredKeys.union(interval.key(), interval.end());
            }
        }
    }

    /** Its registers continue from their caches, so it exports nothing. A repeated command needs it readable after a restart. */
    private boolean isMetadataRange(int rangeIndex) {
        return rangeIndex == ring.getRanges().getMetadataRange();
    }

    void recordWrites(List<Write> writes) {
        for (int index = 0; !pendingKeys.isEmpty() && index < writes.size(); index++) {
            Write write = writes.get(index);
            Span span = Span.ofKey(write.key());
            if (!(write instanceof Write.Put) || (pendingKeys.intersects(span) && rowStore.isDamaged(span))) {
                write.applyTo(laterRows);
            }
        }
    }

    void salvageNextChunk() {
        if (isRunning || pendingKeys.isEmpty()) {
            return;
        }
        setPendingKeys(findAbandonedKeys());
        if (pendingKeys.isEmpty()) {
            return;
        }
        Write.DeleteInterval interval = pendingKeys.toDeletions().getFirst();
        RangeState range = state.findRangeOfToken(Keys.getToken(interval.key()));
        if (range != null && writeCondition.test(range)) {
            isRunning = true;
            readChunk(
                    range,
                    interval.key(),
                    Keys.min(interval.end(), ring.getRanges().getEndKey(range.getIndex())));
        }
    }

    /** Further damage removes a filter, and may include rows from after the loss. It needs the operator's consent again. */
    private KeyIntervals findAbandonedKeys() {
        KeyIntervals keys = unfilteredKeys.intersect(rowStore.getDamage());
        for (Write.DeleteInterval interval :
                pendingKeys.intersect(rowStore.getFilteredDamage()).toDeletions()) {
            keys = keys.union(interval.key(), interval.end());
        }
        return keys;
    }

    private void readChunk(RangeState range, byte[] start, byte[] end) {
        rowStore.readIgnoringDamage(
                Span.ofInterval(start, end),
                settings.chunkBytes(),
                page -> onChunkRead(range, new Write.DeleteInterval(start, page.getEndKey(end)), page));
    }

    private void onChunkRead(RangeState range, Write.DeleteInterval chunk, Page page) {
        NavigableMap<byte[], byte[]> currentRows = new TreeMap<>(laterRows.subMap(chunk.key(), chunk.end()));
        List<Row> uncertainRows = new ArrayList<>();
        for (Row row : page.rows()) {
            if (!rowStore.isDamaged(Span.ofKey(row.key()))) {
                currentRows.put(row.key(), row.value());
            } else if (!currentRows.containsKey(row.key()) && !exportedKeys.contains(row.key())) {
                uncertainRows.add(row);
            }
        }
        // Another thread can remove a filter at any time, so this check follows the use of the filters.
        if (!range.isCurrent() || !findAbandonedKeys().covers(chunk.key(), chunk.end())) {
            finishChunk();
        } else if (uncertainRows.isEmpty() || isMetadataRange(range.getIndex())) {
            List<Write> writes = new ArrayList<>(List.of(chunk));
            currentRows.forEach((key, value) -> writes.add(new Write.Put(key, value)));
            state.getCopyWriter().replaceRows(range.getIndex(), writes);
            setPendingKeys(pendingKeys.subtract(chunk.key(), chunk.end()));
            finishChunk();
        } else {
            exportRows(range, chunk, uncertainRows);
        }
    }

    /** Transactions can change the chunk during the export, so it is read again afterwards. */
    private void exportRows(RangeState range, Write.DeleteInterval chunk, List<Row> rows) {
        exporter.exportRows(range.getIndex(), rows, isDurable -> {
            if (isDurable) {
                rows.forEach(row -> exportedKeys.add(row.key()));
                readChunk(range, chunk.key(), chunk.end());
            } else {
                setPendingKeys(KeyIntervals.EMPTY);
                finishChunk();
            }
        });
    }

    private void setPendingKeys(KeyIntervals keys) {
        pendingKeys = keys;
        unfilteredKeys = unfilteredKeys.intersect(keys);
        laterRows.keySet().removeIf(key -> !keys.intersects(Span.ofKey(key)));
    }

    private void finishChunk() {
        exportedKeys.clear();
        outbox.runAfterSync(() -> {
            isRunning = false;
            salvageNextChunk();
        });
    }
}
