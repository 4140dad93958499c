package io.rondo.archive.catalog;

import io.rondo.archive.store.ObjectStore;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;

/**
 * A base copy with all its parts.
 *
 * @param interval its rows include every transaction below it, and none above it
 */
record Base(LogInterval interval, List<ObjectStore.StoredObject> parts) {
    /** The earliest point that it can restore. */
    long getFirstPointMicros() {
        return Timestamp.toClusterMicros(interval.toMicros());
    }
}
