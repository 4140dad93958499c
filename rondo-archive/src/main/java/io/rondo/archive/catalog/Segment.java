package io.rondo.archive.catalog;

import io.rondo.archive.format.ClockSample;
import io.rondo.archive.format.ObjectIndex;
import io.rondo.archive.format.SegmentKey;
import io.rondo.archive.store.ObjectStore;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;

/**
 * A log segment that no merge has replaced.
 *
 * @param endMicros the highest cluster time at which one of {@code intervals} ends
 */
record Segment(
        SegmentKey key,
        ObjectStore.StoredObject object,
        List<LogInterval> intervals,
        List<ClockSample> clockSamples,
        long endMicros) {
    static Segment fromIndex(SegmentKey key, ObjectStore.StoredObject object, ObjectIndex index) {
        List<LogInterval> intervals = index.listIntervals();
        long endMicros =
                intervals.stream().mapToLong(Segment::findEndMicros).max().orElse(0);
        return new Segment(key, object, intervals, index.clockSamples(), endMicros);
    }

    /** The highest cluster time of {@code interval}. It is at the start if a rebase has set the range's time back. */
    static long findEndMicros(LogInterval interval) {
        return Math.max(
                Timestamp.toClusterMicros(interval.from().getHighestMicros()),
                Timestamp.toClusterMicros(interval.toMicros()));
    }
}
