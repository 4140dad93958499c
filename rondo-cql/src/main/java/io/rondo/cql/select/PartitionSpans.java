package io.rondo.cql.select;

import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.where.KeyBytes;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slices of named partitions that a query selects. */
final class PartitionSpans {
    private static final int SPAN_OVERHEAD_BYTES = 32;

    private PartitionSpans() {}

    /** The spans that {@code query} selects after {@code state}, in result order. */
    static List<Span> bindSpans(Query query, Bindings bindings, @Nullable PagingState state) {
        KeyBytes keyBytes = new KeyBytes();
        if (query.where().namesOneRow() && !query.readsStaticRow() && state == null) {
            byte[] key = query.where().bindRowKey(bindings);
            keyBytes.addBounds(key, null);
            return List.of(Span.ofKey(key));
        }
        List<Partition> partitions = query.where().bindPartitions(bindings);
        List<Slice> slices = query.where().getClustering().bindSlices(bindings);
        Limits.check(
                "number of rows that IN selects", (long) partitions.size() * slices.size(), Limits.MAX_REQUEST_ROWS);
        List<Span> spans = new ArrayList<>(partitions.size() * (slices.size() + (query.readsStaticRow() ? 1 : 0)));
        boolean isBeforeState = state != null;
        for (int partitionIndex = 0; partitionIndex < partitions.size(); partitionIndex++) {
            Partition partition = partitions.get(partitionIndex);
            Slice remaining = null;
            if (state != null && isBeforeState) {
                if (!partition.contains(state.lastKey())) {
                    continue;
                }
                isBeforeState = false;
                byte[] suffix = partition.getSuffix(state.lastKey());
                remaining = query.isReversed()
                        ? new Slice(Slice.ALL_ROWS.start(), suffix)
                        : new Slice(Keys.getSuccessor(suffix), Slice.ALL_ROWS.end());
            }
            if (query.readsStaticRow()) {
                spans.add(partition.getSpan(Slice.STATIC_ROW));
            }
            for (int index = 0; index < slices.size(); index++) {
                Slice slice = slices.get(query.isReversed() ? slices.size() - 1 - index : index);
                Slice unread = remaining == null ? slice : slice.intersect(remaining);
                if (unread != null) {
                    spans.add(partition.getSpan(unread));
                    keyBytes.addBounds(spans.getLast().start(), spans.getLast().end());
                }
            }
        }
        if (isBeforeState) {
            throw PagingState.createError();
        }
        bindings.reserveBuffer(keyBytes.getByteCount() + (long) SPAN_OVERHEAD_BYTES * spans.size());
        return spans;
    }

    static Span limit(Span span, boolean isReversed, int rowLimit, int byteLimit) {
        return span.end() == null ? span : new Span(span.start(), span.end(), isReversed, rowLimit, byteLimit);
    }
}
