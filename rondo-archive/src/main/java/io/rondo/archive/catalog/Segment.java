package io.rondo.archive.catalog;

import io.rondo.archive.format.ClockSample;
import io.rondo.archive.format.SegmentKey;
import io.rondo.archive.store.ObjectStore;
import io.rondo.protocol.txn.LogInterval;
import java.util.List;

/** A log segment that no merge has replaced. */
record Segment(
        SegmentKey key, ObjectStore.StoredObject object, List<LogInterval> intervals, List<ClockSample> clockSamples) {}
