package io.rondo.cql.select;

import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads in whose result the expiry of every cell is settled by {@link ReadResult#committedMicros}.
 *
 * <p>An unlogged read cannot judge a cell that expires between its committed and observed times: another reader may
 * already have seen it expire, and a later write may still see it live. A command settles that, because it raises the
 * committed time of the token.
 */
final class ConsistentReads {
    private ConsistentReads() {}

    /** Reads a span of one range. Each row of {@code tableId} is read linearizably, but not all at one instant. */
    static void scan(Database database, Span span, int tableId, Callback<ReadResult> callback) {
        database.read(List.of(span), Callbacks.then(callback, result -> {
            List<Span> unsettled = result.pages().getFirst().rows().stream()
                    .filter(row -> Partition.getTableId(row.key()) == tableId && isUnsettled(row, result))
                    .map(row -> Span.ofKey(row.key()))
                    .toList();
            if (unsettled.isEmpty()) {
                callback.onSuccess(result);
            } else {
                readByCommand(
                        database,
                        unsettled,
                        Callbacks.map(callback, settled -> replaceRows(result, unsettled, settled)));
            }
        }));
    }

    /** Reads table rows of any tokens at one instant. The result may lack the pages of the last spans. */
    static void readByCommand(Database database, List<Span> spans, Callback<ReadResult> callback) {
        List<Span> limited = spans.stream()
                .map(span -> PartitionSpans.limit(
                        span, span.isReversed(), span.rowLimit(), Math.min(span.byteLimit(), Limits.MAX_REQUEST_BYTES)))
                .toList();
        database.submit(
                new ReadCommand(limited),
                Callbacks.map(callback, result -> ReadCommand.readResult(new ByteReader(result))));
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
    static boolean hasUnsettledRow(ReadResult result) {
        for (int pageIndex = 0; pageIndex < result.pages().size(); pageIndex++) {
            List<Row> rows = result.pages().get(pageIndex).rows();
            for (int index = 0; index < rows.size(); index++) {
                if (isUnsettled(rows.get(index), result)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isUnsettled(Row row, ReadResult result) {
        return StoredRow.expiresBetween(row.value(), result.committedMicros(), result.observedMicros());
    }

    /** Replaces the rows at {@code keys} by their unexpired cells in {@code settled}. */
    private static ReadResult replaceRows(ReadResult original, List<Span> keys, ReadResult settled) {
        Page page = original.pages().getFirst();
        List<Row> rows = new ArrayList<>(page.rows().size());
        int index = 0;
        for (Row row : page.rows()) {
            if (index == keys.size()
                    || !Arrays.equals(row.key(), keys.get(index).start())) {
                rows.add(row);
            } else if (index == settled.pages().size()) {
                return new ReadResult(
                        List.of(new Page(rows, true)), original.committedMicros(), original.observedMicros());
            } else {
                List<Row> found = settled.pages().get(index++).rows();
                byte[] value = found.isEmpty() ? null : found.getFirst().value();
                rows.add(new Row(
                        row.key(),
                        StoredRow.decode(value, settled.committedMicros()).encode()));
            }
        }
        return new ReadResult(
                List.of(new Page(rows, page.isTruncated())), original.committedMicros(), original.observedMicros());
    }
}
