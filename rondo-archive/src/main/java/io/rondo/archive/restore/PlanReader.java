package io.rondo.archive.restore;

import io.rondo.archive.catalog.RangePlan;
import io.rondo.archive.format.Archive;
import io.rondo.archive.format.ExtentCodec;
import io.rondo.archive.format.ObjectIndex;
import io.rondo.archive.format.ObjectReader;
import io.rondo.archive.format.WriteSource;
import io.rondo.archive.store.ObjectStore;
import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.protocol.txn.Timestamp;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Reads what the plans of a few nearby ranges name. Those share most of their segments and blocks. */
public final class PlanReader {
    /** Bounds the memory of the buffers. Further segments are opened again for each range. */
    private static final int MAX_OPEN_SEGMENTS = 256;

    private final Archive archive;
    private final long pointMicros;
    private final Set<Integer> ranges;
    private final Map<String, ObjectReader> segmentReaders = new HashMap<>();

    /** The rows of one small range at {@code pointMicros}. */
    public static NavigableMap<byte[], byte[]> readRows(Archive archive, RangePlan plan, long pointMicros)
            throws IOException, InterruptedException {
        PlanReader reader = new PlanReader(archive, List.of(plan), pointMicros);
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        reader.readBase(plan, write -> write.applyTo(rows));
        reader.readLog(plan, write -> write.applyTo(rows));
        return rows;
    }

    public PlanReader(Archive archive, List<RangePlan> plans, long pointMicros) {
        this.archive = archive;
        this.pointMicros = pointMicros;
        this.ranges = plans.stream().map(RangePlan::range).collect(Collectors.toSet());
    }

    public void readBase(RangePlan plan, WriteSource.Visitor visitor) throws IOException, InterruptedException {
        for (ObjectStore.StoredObject part : plan.baseParts()) {
            openReader(part)
                    .readRange(plan.range(), _ -> true, (_, contents) -> ExtentCodec.readRows(contents, visitor));
        }
    }

    /** Reads the writes from the start of the base copy up to the point, in commit order for each token. */
    public void readLog(RangePlan plan, WriteSource.Visitor visitor) throws IOException, InterruptedException {
        for (RangePlan.Step step : plan.steps()) {
            getSegmentReader(step.segment())
                    .readChain(
                            step.interval(), this::isNeeded, (part, contents) -> visitEntries(part, contents, visitor));
        }
    }

    private ObjectReader getSegmentReader(ObjectStore.StoredObject segment) throws IOException {
        ObjectReader reader = segmentReaders.get(segment.key());
        if (reader == null) {
            reader = openReader(segment);
            if (segmentReaders.size() < MAX_OPEN_SEGMENTS) {
                segmentReaders.put(segment.key(), reader);
            }
        }
        return reader;
    }

    private ObjectReader openReader(ObjectStore.StoredObject object) throws IOException {
        return new ObjectReader(archive, object.key(), ObjectIndex.read(archive, object), ranges::contains);
    }

    private boolean isNeeded(LogInterval part) {
        // Cluster time can go back where a range is rebased.
        boolean isRebased =
                part.fromMicros() < Timestamp.REBASE_OFFSET_MICROS && part.toMicros() >= Timestamp.REBASE_OFFSET_MICROS;
        return isRebased || Timestamp.toClusterMicros(part.fromMicros()) < pointMicros;
    }

    private void visitEntries(LogInterval part, byte[] contents, WriteSource.Visitor visitor)
            throws IOException, InterruptedException {
        for (LogEntry entry : ExtentCodec.decodeEntries(contents, part, pointMicros)) {
            for (Write write : entry.writes()) {
                visitor.visitWrite(write);
            }
        }
    }
}
