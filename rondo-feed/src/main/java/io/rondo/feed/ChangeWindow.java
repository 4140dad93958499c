package io.rondo.feed;

import io.rondo.archive.catalog.LogView;
import io.rondo.cql.row.Partition;
import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.codec.ChangeCodec;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the changes of a period. If they exceed the memory limit, it shortens the period. */
final class ChangeWindow implements LogView.EntrySink {
    /** About the heap of a change and its event, without keys and values. */
    private static final int OVERHEAD_BYTES = 400;

    /**
     * A change with its position in the commit order.
     *
     * @param micros that of {@code timestamp}, so that most comparisons read no further object
     */
    record Item(long micros, Timestamp timestamp, int commandIndex, Change change, int byteCount)
            implements Comparable<Item> {
        long getClusterMicros() {
            return Timestamp.toClusterMicros(micros);
        }

        boolean hasSameRequest(Item other) {
            return timestamp.equals(other.timestamp) && commandIndex == other.commandIndex;
        }

        @Override
        public int compareTo(Item other) {
            if (micros != other.micros) {
                return Long.compare(micros, other.micros);
            }
            int order = timestamp.compareTo(other.timestamp);
            order = order != 0 ? order : Integer.compare(commandIndex, other.commandIndex);
            return order != 0
                    ? order
                    : Long.compare(
                            Keys.getToken(change.write().key()),
                            Keys.getToken(other.change.write().key()));
        }
    }

    private final long fromMicros;
    private final long maxBytes;
    private final SchemaLog schemaLog;
    private final List<Item> items = new ArrayList<>();
    private volatile long endMicros;
    private long byteCount;
    private long limitBytes;

    ChangeWindow(long fromMicros, long endMicros, long maxBytes, SchemaLog schemaLog) {
        this.fromMicros = fromMicros;
        this.endMicros = endMicros;
        this.maxBytes = maxBytes;
        this.limitBytes = maxBytes;
        this.schemaLog = schemaLog;
    }

    @Override
    public long getEndMicros() {
        return endMicros;
    }

    /** Ends the period before the first change whose version of the schema has not been read yet. */
    @Override
    public void addEntries(List<LogEntry> entries) {
        List<Item> added = new ArrayList<>();
        long undecodableMicros = Long.MAX_VALUE;
        for (LogEntry entry : entries) {
            for (Change.Indexed indexed : ChangeCodec.decodeChanges(entry.changes(), entry.writes())) {
                Change change = indexed.change();
                if (schemaLog.mayBeSelected(Partition.getTableId(change.write().key()))) {
                    added.add(new Item(
                            entry.timestamp().micros(),
                            entry.timestamp(),
                            indexed.commandIndex(),
                            change,
                            OVERHEAD_BYTES + 2 * change.countBytes()));
                    if (!schemaLog.canDecode(change)) {
                        undecodableMicros =
                                Math.min(undecodableMicros, added.getLast().getClusterMicros());
                    }
                }
            }
        }
        addItems(added, undecodableMicros);
    }

    /** The changes in commit order. The sort is stable, so those of one token keep the order of their writes. */
    List<Item> sortItems() {
        Item[] sorted = items.toArray(Item[]::new);
        Arrays.parallelSort(sorted);
        return Arrays.asList(sorted);
    }

    /** The length of a period whose changes would probably fill three quarters of the limit. */
    long estimateNextSpanMicros() {
        return 1 + (long) ((endMicros - fromMicros) * Math.min(4, 0.75 * maxBytes / Math.max(1, byteCount)));
    }

    private synchronized void addItems(List<Item> added, long undecodableMicros) {
        if (undecodableMicros < endMicros) {
            lowerEnd(undecodableMicros);
        }
        for (Item item : added) {
            if (item.getClusterMicros() < endMicros) {
                items.add(item);
                byteCount += item.byteCount();
            }
        }
        while (byteCount > limitBytes) {
            long[] times =
                    items.stream().mapToLong(Item::getClusterMicros).sorted().toArray();
            lowerEnd(Math.max(fromMicros + 1, times[times.length * 3 / 4]));
            // The changes of one microsecond cannot be divided.
            limitBytes = endMicros == fromMicros + 1 ? Long.MAX_VALUE : maxBytes;
        }
    }

    private void lowerEnd(long micros) {
        endMicros = micros;
        items.removeIf(item -> item.getClusterMicros() >= micros);
        byteCount = items.stream().mapToLong(Item::byteCount).sum();
    }
}
