package io.rondo.feed;

import io.rondo.archive.catalog.CalendarMap;
import io.rondo.archive.catalog.LogView;
import io.rondo.cql.StoredValue;
import io.rondo.cql.row.Partition;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.schema.Table;
import io.rondo.feed.ChangeEvent.SchemaChange;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.RegisterRows;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.txn.Timestamp;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows the selected tables through the log of the metadata range. It reads ahead of the rows: under clock skew, a write can have a lower
 * timestamp than the schema change that it depends on.
 */
final class SchemaLog {
    private record Version(long number, long micros, int nextTableId, Map<String, Table> tablesByName) {
        boolean canDecode(Change change) {
            return change.schemaVersion() <= number
                    && Partition.getTableId(change.write().key()) < nextTableId;
        }
    }

    private final int metadataRange;
    private final Set<String> tableNames;
    private final NavigableMap<byte[], byte[]> rows;
    private final ArrayDeque<Version> undelivered = new ArrayDeque<>();
    private final Set<Integer> selectedIds = new HashSet<>();
    private final Set<String> namesWithFeed = new HashSet<>();

    /** The last delivered definition of each ID, retired ones included. */
    private final Map<Integer, RowDecoder> decodersById = new HashMap<>();

    private Version delivered = new Version(0, 0, Schema.EMPTY.nextTableId(), Map.of());
    private Version latest = delivered;
    private ClockGaps clockGaps = ClockGaps.NONE;
    private long endMicros;

    SchemaLog(MetadataSnapshot start, Set<String> tableNames) {
        this.metadataRange = start.range();
        this.tableNames = new TreeSet<>(tableNames);
        this.rows = start.rows();
        this.endMicros = start.micros();
        readRegisters(0);
    }

    /** The cluster time up to which the metadata has been read. */
    long getEndMicros() {
        return endMicros;
    }

    long getDeliveredVersion() {
        return delivered.number();
    }

    ClockGaps getClockGaps() {
        return clockGaps;
    }

    List<String> listTablesWithoutFeed() {
        return tableNames.stream().filter(name -> !namesWithFeed.contains(name)).toList();
    }

    /** {@code log} starts at or before {@link #getEndMicros}. */
    void readLog(LogView log) throws IOException {
        long toMicros = Math.max(endMicros, log.getCoverage(metadataRange).endMicros());
        for (LogEntry entry : log.readRange(metadataRange, endMicros, toMicros)) {
            entry.writes().forEach(write -> write.applyTo(rows));
            readRegisters(Timestamp.toClusterMicros(entry.timestamp().micros()));
        }
        endMicros = toMicros;
    }

    boolean mayBeSelected(int tableId) {
        return tableId >= latest.nextTableId() || selectedIds.contains(tableId);
    }

    boolean canDecode(Change change) {
        return latest.canDecode(change);
    }

    /** Null if the table is not selected. */
    @Nullable
    RowDecoder findDecoder(Change change) {
        return decodersById.get(Partition.getTableId(change.write().key()));
    }

    /** Passes over the versions up to {@code lastNumber}, and those below {@code micros}. */
    void skipVersions(long lastNumber, long micros) {
        while (!undelivered.isEmpty()
                && (undelivered.element().number() <= lastNumber
                        || undelivered.element().micros() < micros)) {
            var _ = deliverNextVersion();
        }
    }

    /** Adds the events of the versions below {@code micros} to {@code output}, and of those that {@code change} needs. */
    void deliverVersions(long micros, @Nullable Change change, CalendarMap calendar, List<Transaction> output) {
        while (!undelivered.isEmpty()
                && (undelivered.element().micros() < micros || (change != null && !delivered.canDecode(change)))) {
            List<ChangeEvent> events = deliverNextVersion();
            if (!events.isEmpty()) {
                output.add(new Transaction(
                        "schema-" + delivered.number(),
                        null,
                        calendar.toInstant(delivered.micros()),
                        events.size(),
                        events));
            }
        }
    }

    private List<ChangeEvent> deliverNextVersion() {
        Version previous = delivered;
        delivered = undelivered.remove();
        List<ChangeEvent> events = new ArrayList<>();
        for (String name : tableNames) {
            Table before = previous.tablesByName().get(name);
            Table after = delivered.tablesByName().get(name);
            if (before != null && (after == null || after.id() != before.id())) {
                decodersById.put(before.id(), new RowDecoder(before, true));
                events.add(
                        after == null
                                ? new SchemaChange(before, SchemaChange.Kind.DROP)
                                : new SchemaChange(after, SchemaChange.Kind.TRUNCATE));
            } else if (after != null && !after.equals(before)) {
                events.add(
                        new SchemaChange(after, before == null ? SchemaChange.Kind.CREATE : SchemaChange.Kind.ALTER));
            }
            if (after != null) {
                decodersById.put(after.id(), new RowDecoder(after, false));
            }
        }
        return events;
    }

    private void readRegisters(long micros) {
        clockGaps = ClusterStateCodec.decode(RegisterRows.readValue(RegisterName.CLUSTER, rows))
                .topology()
                .clockGaps();
        Register.Value value = RegisterRows.readValue(RegisterName.SCHEMA, rows);
        if (value.version() > latest.number()) {
            SchemaCodec codec = new SchemaCodec();
            ByteReader reader = new ByteReader(value.bytes());
            StoredValue.checkFormatVersion(reader, codec.getFormatVersion());
            Schema schema = codec.read(reader);
            Map<String, Table> tablesByName = schema.getTables()
                    .filter(table -> tableNames.contains(table.toString()))
                    .collect(Collectors.toMap(Table::toString, Function.identity()));
            tablesByName.values().forEach(table -> selectedIds.add(table.id()));
            tablesByName.values().stream()
                    .filter(Table::hasChangeFeed)
                    .forEach(table -> namesWithFeed.add(table.toString()));
            latest = new Version(value.version(), micros, schema.nextTableId(), tablesByName);
            undelivered.add(latest);
        }
    }
}
