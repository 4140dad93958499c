package io.rondo.protocol.catchup;

import io.rondo.protocol.Settings;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Deletes the damaged rows that {@code recover-range} has given up, and keeps the intact rows between them. Its progress is not
 * durable: after a restart the remaining keys are still damaged, and the operator repeats the command.
 */
final class RowSalvage {
    private final Settings settings;
    private final Ring ring;
    private final Outbox outbox;
    private final RowStore rowStore;
    private final ReplicaState state;
    private final Predicate<RangeState> writeCondition;

    /** Damaged keys of {@link #pendingKeys} that a transaction has overwritten since the loss. */
    private final Set<byte[]> overwrittenKeys = new TreeSet<>(Keys.ORDER);

    private KeyIntervals pendingKeys = KeyIntervals.EMPTY;
    private boolean isRunning;

    RowSalvage(
            Settings settings,
            Ring ring,
            Outbox outbox,
            RowStore rowStore,
            ReplicaState state,
            Predicate<RangeState> writeCondition) {
        this.settings = settings;
        this.ring = ring;
        this.outbox = outbox;
        this.rowStore = rowStore;
        this.state = state;
        this.writeCondition = writeCondition;
    }

    /** Deletes at once the damaged intervals in which no row is known to be intact, and leaves the others to {@link #salvageNextChunk}. */
    void addRange(int rangeIndex) {
        byte[] start = ring.getRanges().getStartKey(rangeIndex);
        byte[] end = ring.getRanges().getEndKey(rangeIndex);
        KeyIntervals unfilteredKeys = rowStore.getDamage().intersect(start, end);
        for (Write.DeleteInterval interval :
                rowStore.getFilteredDamage().intersect(start, end).toDeletions()) {
            pendingKeys = pendingKeys.union(interval.key(), interval.end());
            unfilteredKeys = unfilteredKeys.subtract(interval.key(), interval.end());
        }
        if (!unfilteredKeys.isEmpty()) {
            state.getCopyWriter().replaceRows(rangeIndex, List.copyOf(unfilteredKeys.toDeletions()));
        }
    }

    void recordWrites(List<Write> writes) {
        for (int index = 0; !pendingKeys.isEmpty() && index < writes.size(); index++) {
            if (writes.get(index) instanceof Write.Put put
                    && pendingKeys.intersects(Span.ofKey(put.key()))
                    && rowStore.isDamaged(Span.ofKey(put.key()))) {
                overwrittenKeys.add(put.key());
            }
        }
    }

    void salvageNextChunk() {
        if (isRunning || pendingKeys.isEmpty()) {
            return;
        }
        // Further damage removes a filter, and may include rows from after the loss. It needs the operator's consent
        // again.
        pendingKeys = pendingKeys.intersect(rowStore.getFilteredDamage());
        overwrittenKeys.removeIf(key -> !pendingKeys.intersects(Span.ofKey(key)));
        if (pendingKeys.isEmpty()) {
            return;
        }
        Write.DeleteInterval interval = pendingKeys.toDeletions().getFirst();
        RangeState range = state.findRangeOfToken(Keys.getToken(interval.key()));
        if (range != null && writeCondition.test(range)) {
            byte[] end = Keys.min(interval.end(), ring.getRanges().getEndKey(range.getIndex()));
            Span span = new Span(interval.key(), end, false, Span.UNLIMITED, settings.chunkBytes());
            isRunning = true;
            rowStore.readIgnoringDamage(span, page -> {
                storeIntactRows(range, new Write.DeleteInterval(interval.key(), page.getEndKey(end)), page);
                outbox.runAfterSync(() -> {
                    isRunning = false;
                    salvageNextChunk();
                });
            });
        }
    }

    private void storeIntactRows(RangeState range, Write.DeleteInterval deletion, Page page) {
        List<Write> writes = new ArrayList<>(List.of(deletion));
        for (Row row : page.rows()) {
            if (overwrittenKeys.contains(row.key()) || !rowStore.isDamaged(Span.ofKey(row.key()))) {
                writes.add(new Write.Put(row.key(), row.value()));
            }
        }
        // Another thread can remove a filter at any time, so this check follows the use of the filters.
        if (range.isCurrent() && rowStore.getFilteredDamage().covers(deletion.key(), deletion.end())) {
            state.getCopyWriter().replaceRows(range.getIndex(), writes);
            pendingKeys = pendingKeys.subtract(deletion.key(), deletion.end());
        }
    }
}
