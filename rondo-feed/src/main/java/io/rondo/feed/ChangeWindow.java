package io.rondo.feed;

import io.rondo.archive.catalog.LogView;
import io.rondo.cql.row.Partition;
import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.codec.ChangeCodec;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Collects the changes of a period. If they exceed the memory limit, it shortens the period. */
final class ChangeWindow implements LogView.EntrySink {
    /** About the heap of a change and its event, without keys and values. */
    private static final int OVERHEAD_BYTES = 400;

    /** A change with its position in the commit order. */
    record Item(Timestamp timestamp, int commandIndex, Change change) {
        static final Comparator<Item> ORDER =
                Comparator.comparing(Item::timestamp).thenComparingInt(Item::commandIndex);

        long getClusterMicros() {
            return Timestamp.toClusterMicros(timestamp.micros());
        }

        long countBytes() {
            return OVERHEAD_BYTES + 2L * change.countBytes();
        }
    }

    private final long fromMicros;
    private final long maxBytes;
    private final IntPredicate tableIdFilter;
    private final List<Item> items = new ArrayList<>();
    private long endMicros;
    private long byteCount;
    private long limitBytes;

    ChangeWindow(long fromMicros, long endMicros, long maxBytes, IntPredicate tableIdFilter) {
        this.fromMicros = fromMicros;
        this.endMicros = endMicros;
        this.maxBytes = maxBytes;
        this.limitBytes = maxBytes;
        this.tableIdFilter = tableIdFilter;
    }

    @Override
    public long getEndMicros() {
        return endMicros;
    }

    @Override
    public void addEntry(LogEntry entry) {
        for (Change.Indexed indexed : ChangeCodec.decodeChanges(entry.changes(), entry.writes())) {
            if (tableIdFilter.test(Partition.getTableId(indexed.change().write().key()))) {
                items.add(new Item(entry.timestamp(), indexed.commandIndex(), indexed.change()));
                byteCount += items.getLast().countBytes();
            }
        }
        if (byteCount > limitBytes) {
            items.sort(Item.ORDER);
            lowerEnd(Math.max(fromMicros + 1, items.get(items.size() * 3 / 4).getClusterMicros()));
            // The changes of one microsecond cannot be divided.
            limitBytes = byteCount > maxBytes ? 2 * byteCount : maxBytes;
        }
    }

    /** Ends the period before the first change that fails {@code isDecodable}, and returns the others in commit order. */
    List<Item> finishItems(Predicate<Change> isDecodable) {
        items.stream()
                .filter(item -> !isDecodable.test(item.change()))
                .mapToLong(Item::getClusterMicros)
                .min()
                .ifPresent(this::lowerEnd);
        items.sort(Item.ORDER);
        return items;
    }

    /** The length of a period whose changes would probably fill three quarters of the limit. */
    long estimateNextSpanMicros() {
        return 1 + (long) ((endMicros - fromMicros) * Math.min(4, 0.75 * maxBytes / Math.max(1, byteCount)));
    }

    private void lowerEnd(long micros) {
        endMicros = micros;
        items.removeIf(item -> item.getClusterMicros() >= micros);
        byteCount = items.stream().mapToLong(Item::countBytes).sum();
    }
}
