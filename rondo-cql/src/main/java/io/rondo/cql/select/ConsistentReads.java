package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.BoundedQuery;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads in whose result the expiry of every cell is settled by {@link ReadResult#committedMicros}.
 *
 * <p>An unlogged read cannot judge a cell that expires between its committed and observed times: another reader may
 * already have seen it expire, and a later write may still see it live. A command settles that, because it raises the
 * committed time of the token. If the disks are too full for a command, a barrier does.
 */
final class ConsistentReads {
    /** A static row and one further span need no common limit. */
    private static final int MAX_UNBOUNDED_SPANS = 2;

    private ConsistentReads() {}

    /** Reads spans of one token, without settling their expiry. The result ends with the page that exceeds {@code maxBytes}. */
    static void readPrefix(Database database, List<Span> spans, int maxBytes, Callback<ReadResult> callback) {
        if (spans.size() <= MAX_UNBOUNDED_SPANS) {
            database.read(spans, callback);
        } else {
            BoundedQuery query = new BoundedQuery(spans, maxBytes, false);
            database.read(query.encodeSpans(), Callbacks.map(callback, query::trimResult));
        }
    }

    /**
     * Reads a span of one range. Each row of {@code tableId} is read linearizably, but not all at one instant.
     *
     * @param readsStaticRows whether the rows of one partition must be of one instant, because each result row combines two
     * @param maxBytes above this size the result has no page
     */
    static void scan(
            Database database,
            Clock clock,
            Span span,
            int maxBytes,
            int tableId,
            boolean readsStaticRows,
            Callback<ReadResult> callback) {
        BoundedQuery query = new BoundedQuery(List.of(span), maxBytes, true);
        database.read(
                maxBytes == Span.UNLIMITED ? query.spans() : query.encodeSpans(),
                Callbacks.then(callback, untrimmed -> {
                    ReadResult result = query.trimResult(untrimmed);
                    if (result.pages().isEmpty()) {
                        callback.onSuccess(result);
                        return;
                    }
                    Page page = result.pages().getFirst();
                    List<Span> unsettled = new ArrayList<>();
                    for (Row row : page.rows()) {
                        if (Partition.getTableId(row.key()) == tableId
                                && isUnsettled(row, result, clock)
                                && (unsettled.isEmpty() || !containsKey(unsettled.getLast(), row.key()))) {
                            unsettled.add(
                                    readsStaticRows
                                            ? getPartitionSpan(
                                                    row.key(), span.start(), page.getEndKey(requireNonNull(span.end())))
                                            : Span.ofKey(row.key()));
                        }
                    }
                    if (unsettled.isEmpty()) {
                        callback.onSuccess(result);
                    } else {
                        readByCommand(
                                database,
                                clock,
                                unsettled,
                                Callbacks.map(callback, settled -> replaceRows(result, unsettled, settled, clock)));
                    }
                }));
    }

    /** Reads spans of one partition at one instant. The result may lack the pages of the last spans. */
    static void readPartition(Database database, Clock clock, List<Span> spans, Callback<ReadResult> callback) {
        database.read(spans, Callbacks.then(callback, result -> {
            if (hasUnsettledRow(result, clock)) {
                readByCommand(database, clock, spans, callback);
            } else {
                callback.onSuccess(result);
            }
        }));
    }

    /** Reads table rows of any tokens at one instant. The result may lack the pages of the last spans. */
    static void readByCommand(Database database, Clock clock, List<Span> spans, Callback<ReadResult> callback) {
        List<Span> limited = spans.stream()
                .map(span -> PartitionSpans.limit(
                        span, span.isReversed(), span.rowLimit(), Math.min(span.byteLimit(), Limits.MAX_REQUEST_BYTES)))
                .toList();
        database.submit(new ReadCommand(limited), new Callback<>() {
            @Override
            public void onSuccess(byte[] result) {
                callback.onSuccess(ReadCommand.readResult(new ByteReader(result)));
            }

            @Override
            public void onFailure(Failure failure) {
                if (failure == Failure.DISK_FULL && isSingleToken(limited)) {
                    readAfterBarrier(database, clock, limited, callback);
                } else {
                    callback.onFailure(failure);
                }
            }
        });
    }

    /** A replica of a release before 0.6.0 starts no barrier, so its result can remain unsettled. */
    private static void readAfterBarrier(
            Database database, Clock clock, List<Span> spans, Callback<ReadResult> callback) {
        BoundedQuery query = new BoundedQuery(spans, Limits.MAX_REQUEST_BYTES, false, true);
        database.read(query.encodeSpans(), Callbacks.then(callback, untrimmed -> {
            ReadResult result = query.trimResult(untrimmed);
            if (hasUnsettledRow(result, clock)) {
                callback.onFailure(Failure.DISK_FULL);
            } else {
                callback.onSuccess(result);
            }
        }));
    }

    static boolean isSingleToken(List<Span> spans) {
        for (int index = 1; index < spans.size(); index++) {
            if (spans.get(index).getFirstToken() != spans.getFirst().getFirstToken()) {
                return false;
            }
        }
        return true;
    }

    /** Whether the read of table rows that gave {@code result} must be repeated by {@link #readByCommand}. */
    static boolean hasUnsettledRow(ReadResult result, Clock clock) {
        for (int pageIndex = 0; pageIndex < result.pages().size(); pageIndex++) {
            List<Row> rows = result.pages().get(pageIndex).rows();
            for (int index = 0; index < rows.size(); index++) {
                if (isUnsettled(rows.get(index), result, clock)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** An expired row with which a truncated page of {@code result} ends, or null. */
    static @Nullable Row findExpiredLastRow(ReadResult result, Clock clock) {
        return result.pages().stream()
                .filter(Page::isTruncated)
                .map(page -> page.rows().getLast())
                .filter(row ->
                        ReclaimCommand.isExpiredRow(row.value(), result.observedMicros(), getGaps(result, clock)))
                .findFirst()
                .orElse(null);
    }

    /** The gaps with which the rows of {@code result} are judged. */
    static ClockGaps getGaps(ReadResult result, Clock clock) {
        return clock.getGaps().selectEndedBy(result.observedMicros());
    }

    private static boolean isUnsettled(Row row, ReadResult result, Clock clock) {
        return StoredRow.expiresBetween(
                row.value(), result.committedMicros(), result.observedMicros(), getGaps(result, clock));
    }

    /** The part of the partition of {@code key} that lies between {@code start} and {@code end}. */
    private static Span getPartitionSpan(byte[] key, byte[] start, byte[] end) {
        Slice part =
                requireNonNull(Slice.ofPrefix(Partition.ofKey(key).prefix()).intersect(new Slice(start, end)));
        return Span.ofInterval(part.start(), requireNonNull(part.end()));
    }

    private static boolean containsKey(Span span, byte[] key) {
        return new Slice(span.start(), span.end()).contains(key);
    }

    /** Replaces the rows in {@code spans} by the unexpired cells in {@code settled}, and ends the page where that is incomplete. */
    private static ReadResult replaceRows(ReadResult original, List<Span> spans, ReadResult settled, Clock clock) {
        Page page = original.pages().getFirst();
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        page.rows().forEach(row -> rows.put(row.key(), row.value()));
        byte[] end = settled.pages().size() < spans.size()
                ? spans.get(settled.pages().size()).start()
                : null;
        for (int index = 0; index < settled.pages().size(); index++) {
            Page replacement = settled.pages().get(index);
            // A deleted row stays as an empty one, because a truncated page ends at its last key.
            spans.get(index)
                    .selectFrom(rows)
                    .replaceAll((_, _) -> StoredRow.decodeAll(null).encode());
            for (Row row : replacement.rows()) {
                rows.put(
                        row.key(),
                        StoredRow.decode(row.value(), settled.committedMicros(), getGaps(settled, clock))
                                .encode());
            }
            if (replacement.isTruncated()) {
                end = Keys.getSuccessor(replacement.rows().getLast().key());
                break;
            }
        }
        List<Row> kept = (end == null ? rows : rows.headMap(end))
                .entrySet().stream()
                        .map(entry -> new Row(entry.getKey(), entry.getValue()))
                        .toList();
        return new ReadResult(
                List.of(new Page(kept, end != null || page.isTruncated())),
                original.committedMicros(),
                original.observedMicros());
    }
}
