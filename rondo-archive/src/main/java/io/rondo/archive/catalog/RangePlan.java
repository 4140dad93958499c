package io.rondo.archive.catalog;

import io.rondo.archive.store.ObjectStore;
import io.rondo.protocol.txn.LogInterval;
import java.util.List;

/**
 * The objects that restore one range to one point.
 *
 * @param steps adjacent intervals, from the start of the base copy's up to the point or beyond
 */
public record RangePlan(int range, List<ObjectStore.StoredObject> baseParts, List<Step> steps) {
    /** An interval of the log, and a segment that has all of it. */
    public record Step(ObjectStore.StoredObject segment, LogInterval interval) {
        public long fromMicros() {
            return interval.fromMicros();
        }
    }

    public long countBaseBytes() {
        return baseParts.stream().mapToLong(ObjectStore.StoredObject::size).sum();
    }
}
