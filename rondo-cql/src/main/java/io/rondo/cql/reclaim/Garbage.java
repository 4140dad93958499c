package io.rondo.cql.reclaim;

import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.history.WriteHistory;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;

/** Finds the garbage in adjacent rows of one range, and divides it into commands, for the cases that cannot wait for a compaction. */
record Garbage(long nowMicros, ClockGaps gaps, long calendarMicros, IntPredicate isRetiredTable) {
    /** A command blocks its tokens for a round trip, and an event loop for about 10 µs a token. */
    private static final int MAX_SPANS_PER_COMMAND = 64;

    /** Outcomes further apart are not deleted as one interval, which would add the time between them to the horizon. */
    private static final long MAX_OUTCOME_GAP_MILLIS = TimeUnit.HOURS.toMillis(1);

    private enum Kind {
        LIVE,
        EXPIRED_ROW,
        OUTCOME,
        RETIRED_ROW
    }

    private record Deletion(Kind kind, Span span) {}

    boolean contains(Row row) {
        return getKind(row) != Kind.LIVE;
    }

    List<ReclaimCommand> createCommands(Span span, Page page, long horizonToken) {
        List<Row> rows = span.isReversed() ? page.rows().reversed() : page.rows();
        List<Kind> kinds = rows.stream().map(this::getKind).toList();
        List<Deletion> deletions = new ArrayList<>();
        int startIndex = 0;
        for (int index = 1; index <= rows.size(); index++) {
            Kind kind = kinds.get(startIndex);
            if (index == rows.size()
                    || kinds.get(index) != kind
                    || !canShareInterval(
                            kind, rows.get(index - 1).key(), rows.get(index).key())) {
                if (kind != Kind.LIVE) {
                    byte[] firstKey = rows.get(startIndex).key();
                    List<Span> parts = kind == Kind.EXPIRED_ROW && Partition.getTableId(firstKey) != Partition.NO_TABLE
                            ? ReclaimCommand.coverExpiredRun(span, rows, startIndex, index)
                            : ReclaimCommand.coverRun(rows.subList(startIndex, index));
                    parts.forEach(part -> deletions.add(new Deletion(kind, clampToTable(part, firstKey))));
                }
                startIndex = index;
            }
        }
        return deletions.stream()
                .gather(Gatherers.windowFixed(MAX_SPANS_PER_COMMAND))
                .map(batch -> new ReclaimCommand(
                        selectSpans(batch, Kind.EXPIRED_ROW),
                        selectSpans(batch, Kind.OUTCOME),
                        selectSpans(batch, Kind.RETIRED_ROW),
                        horizonToken,
                        true))
                .toList();
    }

    /** Cluster time may be ahead of the date that request IDs carry, so an outcome must be past retention by both. */
    private Kind getKind(Row row) {
        if (WriteHistory.isExpired(row, nowMicros)) {
            return Kind.EXPIRED_ROW;
        }
        int tableId = Partition.getTableId(row.key());
        if (tableId == Partition.NO_TABLE) {
            return RequestId.isOutcomeKey(row.key())
                            && RequestId.ofOutcomeKey(row.key())
                                    .isPastRetention(Math.min(Timestamp.toClusterMicros(nowMicros), calendarMicros))
                    ? Kind.OUTCOME
                    : Kind.LIVE;
        }
        if (isRetiredTable.test(tableId)) {
            return Kind.RETIRED_ROW;
        }
        return StoredRow.isEmpty(row.value()) || ReclaimCommand.needsRewrite(row.value(), nowMicros, gaps, true)
                ? Kind.EXPIRED_ROW
                : Kind.LIVE;
    }

    /** Replicas differ in their expired outcomes and retired rows, so a command must not read those. */
    private static Span clampToTable(Span span, byte[] rowKey) {
        int tableId = Partition.getTableId(rowKey);
        byte[] end = span.end();
        if (end == null || tableId == Partition.NO_TABLE) {
            return span;
        }
        long token = Keys.getToken(rowKey);
        return new Span(
                Keys.max(span.start(), Keys.getGroupStart(token, tableId)),
                Keys.min(end, Keys.getGroupEnd(token, tableId)),
                span.isReversed(),
                span.rowLimit(),
                span.byteLimit());
    }

    private static List<Span> selectSpans(List<Deletion> deletions, Kind kind) {
        return deletions.stream()
                .filter(deletion -> deletion.kind() == kind)
                .map(Deletion::span)
                .toList();
    }

    /** An interval of retired rows is deleted without a read, so it must not span the keys of another table. */
    private static boolean canShareInterval(Kind kind, byte[] key, byte[] nextKey) {
        return Keys.getToken(key) == Keys.getToken(nextKey)
                && Partition.getTableId(key) == Partition.getTableId(nextKey)
                && (kind != Kind.OUTCOME
                        || RequestId.ofOutcomeKey(nextKey).getMillis()
                                        - RequestId.ofOutcomeKey(key).getMillis()
                                <= MAX_OUTCOME_GAP_MILLIS);
    }
}
