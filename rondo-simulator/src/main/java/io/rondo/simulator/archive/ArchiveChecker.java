package io.rondo.simulator.archive;

import io.rondo.protocol.archive.LogEntry;
import io.rondo.protocol.archive.LogSlice;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.codec.ChangeCodec;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.workload.SimulatedExpiryRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks {@link Invariant#ARCHIVE} against the transactions that have committed in a run. */
final class ArchiveChecker {
    private record Base(LogInterval interval, List<Row> rows) {}

    private final Cluster cluster;
    private final ProtocolChecker protocol;
    private final List<LogSlice> slices = new ArrayList<>();
    private final List<Base> bases = new ArrayList<>();
    private final long[] endsMicros;

    ArchiveChecker(Cluster cluster, ProtocolChecker protocol) {
        this.cluster = cluster;
        this.protocol = protocol;
        this.endsMicros =
                new long[cluster.getEnvironment().parameters().ranges().getCount()];
    }

    void addSlice(LogSlice slice) {
        slices.add(slice);
        int range = slice.interval().range();
        endsMicros[range] = Math.max(endsMicros[range], slice.interval().to().getLowestMicros());
        cluster.countEvent(ArchiveEvent.OUTCOME_ARCHIVED, slice.entries().size());
    }

    void addBase(LogInterval interval, List<Row> rows) {
        bases.add(new Base(interval, rows));
        cluster.countEvent(ArchiveEvent.BASE_ARCHIVED, 1);
    }

    /** By range, the end of the newest archived interval, or 0. */
    long[] getEndsMicros() {
        return endsMicros.clone();
    }

    /** The first part of a range's log, from {@code startsMicros} up to its last commit, that the archive lacks. Null if there is none. */
    @Nullable
    LogInterval findGap(long[] startsMicros) {
        for (int range = 0; range < startsMicros.length; range++) {
            List<LogEntry> committed = protocol.listLogEntries(range);
            long reachedMicros = readLog(range, startsMicros[range]).interval().toMicros();
            if (!committed.isEmpty()
                    && reachedMicros <= committed.getLast().timestamp().micros()) {
                return new LogInterval(
                        range, 0, reachedMicros, committed.getLast().timestamp().micros() + 1);
            }
        }
        return null;
    }

    void checkContents() {
        List<List<LogEntry>> committed = IntStream.range(0, endsMicros.length)
                .mapToObj(protocol::listLogEntries)
                .toList();
        for (LogSlice slice : slices) {
            LogInterval interval = slice.interval();
            List<String> expected =
                    describeEntries(committed.get(interval.range()).stream().filter(entry -> entry.isIn(interval)));
            List<String> actual = describeEntries(slice.entries().stream());
            Invariant.ARCHIVE.require(actual.equals(expected), "%s has %s, expected %s", interval, actual, expected);
        }
        committed.forEach(this::checkChanges);
        bases.forEach(base -> checkBase(base, committed.get(base.interval().range())));
    }

    /**
     * The previous row of each change must be that of the serial order, and the changes of a transaction must add up to its writes. A
     * command publishes all its writes on a token or none, but rows that a fault has altered can differ.
     */
    private void checkChanges(List<LogEntry> committed) {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        for (LogEntry entry : committed) {
            NavigableMap<byte[], byte[]> published = new TreeMap<>(rows);
            entry.writes().forEach(write -> write.applyTo(rows));
            int previousIndex = 0;
            for (Change.Indexed indexed : ChangeCodec.decodeChanges(entry.changes(), entry.writes())) {
                Write write = indexed.change().write();
                byte[] previousValue = indexed.change().previousValue();
                Invariant.ARCHIVE.require(
                        indexed.commandIndex() >= previousIndex
                                && (previousValue == null
                                        || cluster.hasAlteredRows()
                                        || Arrays.equals(previousValue, published.get(write.key()))),
                        "a change at %s is out of order",
                        entry.timestamp());
                previousIndex = indexed.commandIndex();
                write.applyTo(published);
                cluster.countEvent(ArchiveEvent.CHANGE_PUBLISHED, 1);
            }
            Invariant.ARCHIVE.require(
                    entry.changes().length == 0 || areEqual(published, rows),
                    "the changes at %s differ from the writes",
                    entry.timestamp());
        }
    }

    private static boolean areEqual(NavigableMap<byte[], byte[]> first, NavigableMap<byte[], byte[]> second) {
        return Arrays.deepEquals(first.keySet().toArray(), second.keySet().toArray())
                && Arrays.deepEquals(first.values().toArray(), second.values().toArray());
    }

    /** Compares the end of the scan, and the timestamp after each later transaction that the archived log reaches. */
    private void checkBase(Base base, List<LogEntry> committed) {
        LogSlice log = readLog(base.interval().range(), base.interval().fromMicros());
        NavigableMap<byte[], byte[]> restored = new TreeMap<>(Keys.ORDER);
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Keys.ORDER);
        base.rows().forEach(row -> restored.put(row.key(), row.value()));
        ArrayDeque<LogEntry> archivedEntries = new ArrayDeque<>(log.entries());
        ArrayDeque<LogEntry> committedEntries = new ArrayDeque<>(committed);
        long pointMicros = base.interval().toMicros();
        while (pointMicros <= log.interval().toMicros()) {
            applyEntries(archivedEntries, pointMicros, restored);
            applyEntries(committedEntries, pointMicros, expected);
            omitRemovedGarbage(expected, restored, pointMicros);
            Invariant.ARCHIVE.require(
                    areEqual(restored, expected),
                    "the base %s and the log differ from the serial order at %d",
                    base.interval(),
                    pointMicros);
            cluster.countEvent(ArchiveEvent.POINT_RESTORED, 1);
            pointMicros = committedEntries.isEmpty()
                    ? Long.MAX_VALUE
                    : committedEntries.element().timestamp().micros() + 1;
        }
    }

    /** A base may lack a row that a compaction has removed, but only if it has expired at the restored point. */
    private void omitRemovedGarbage(
            NavigableMap<byte[], byte[]> expected, NavigableMap<byte[], byte[]> restored, long pointMicros) {
        RowFilter filter =
                new SimulatedExpiryRules().createScrubFilter(pointMicros).filter();
        expected.entrySet()
                .removeIf(row -> !restored.containsKey(row.getKey())
                        && cluster.getChecker().wasCompacted(new Row(row.getKey(), row.getValue()))
                        && filter.filterValue(row.getKey(), row.getValue()) == null);
    }

    /** The archived entries of {@code range} from {@code fromMicros} up to the first gap. */
    private LogSlice readLog(int range, long fromMicros) {
        List<LogEntry> entries = new ArrayList<>();
        long reachedMicros = fromMicros;
        for (LogInterval.Link<LogSlice> link :
                new LogInterval(range, 0, fromMicros, Long.MAX_VALUE).selectChain(slices, LogSlice::interval)) {
            link.source().entries().stream()
                    .filter(entry -> entry.isIn(link.part()))
                    .forEach(entries::add);
            reachedMicros = link.part().to().getLowestMicros();
        }
        entries.sort(Comparator.comparing(LogEntry::timestamp));
        return new LogSlice(new LogInterval(range, 0, fromMicros, reachedMicros), entries);
    }

    private static void applyEntries(
            ArrayDeque<LogEntry> entries, long pointMicros, NavigableMap<byte[], byte[]> rows) {
        while (!entries.isEmpty() && entries.element().timestamp().micros() < pointMicros) {
            entries.remove().writes().forEach(write -> write.applyTo(rows));
        }
    }

    private static List<String> describeEntries(Stream<LogEntry> entries) {
        return entries.map(
                        entry -> entry.timestamp() + "=" + HexFormat.of().formatHex(WriteBlocks.encode(entry.writes()))
                                + "/" + HexFormat.of().formatHex(entry.changes()))
                .toList();
    }
}
