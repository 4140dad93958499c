package io.rondo.cql.select;

import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.term.Bindings;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Slices of named partitions. Each fetch is a snapshot of all of them. */
final class PartitionSource implements RowSource {
    private static final int FETCH_BYTES = 8 << 20;
    private static final int MIN_SPAN_BYTES = 4 << 10;

    private final boolean isReversed;

    /** Spans without limits, in result order. Those before {@code nextIndex} have been consumed. */
    private final List<Span> spans;

    private int nextIndex;

    /** Doubles with each fetch, so that a long run of expired rows takes few fetches. */
    private int minRowLimit = 1;

    PartitionSource(List<Span> spans, boolean isReversed) {
        this.spans = spans;
        this.isReversed = isReversed;
    }

    /** The spans that {@code query} selects after {@code state}, in result order. */
    static List<Span> bindSpans(Query query, Bindings bindings, @Nullable PagingState state) {
        List<Partition> partitions = query.where().bindPartitions(bindings);
        List<Slice> slices = query.where().getClustering().bindSlices(bindings);
        Limits.check(
                "number of rows that IN selects", (long) partitions.size() * slices.size(), Limits.MAX_REQUEST_ROWS);
        List<Span> spans = new ArrayList<>(partitions.size() * (slices.size() + 1));
        boolean isBeforeState = state != null;
        for (Partition partition : partitions) {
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
            for (Slice slice : query.isReversed() ? slices.reversed() : slices) {
                Slice unread = remaining == null ? slice : slice.intersect(remaining);
                if (unread != null) {
                    spans.add(partition.getSpan(unread));
                }
            }
        }
        if (isBeforeState) {
            throw PagingState.createError();
        }
        return spans;
    }

    static Span limit(Span span, boolean isReversed, int rowLimit, int byteLimit) {
        return span.end() == null ? span : new Span(span.start(), span.end(), isReversed, rowLimit, byteLimit);
    }

    @Override
    public boolean isExhausted() {
        return nextIndex == spans.size();
    }

    @Override
    public void fetch(Database database, int rowDemand, Callback<List<ReadResult>> callback) {
        List<Span> limited = getNextSpans(rowDemand);
        minRowLimit = (int) Math.min(Span.UNLIMITED, 2L * minRowLimit);
        ConsistentReads.readSnapshot(database, limited, Callbacks.map(callback, List::of));
    }

    /** What the next fetch reads. */
    List<Span> getNextSpans(int rowDemand) {
        int spanCount = spans.size() - nextIndex;
        int byteLimit = Math.max(MIN_SPAN_BYTES, FETCH_BYTES / spanCount);
        List<Span> limited = new ArrayList<>(spanCount);
        for (int index = nextIndex; index < spans.size(); index++) {
            limited.add(limit(spans.get(index), isReversed, Math.max(rowDemand, minRowLimit), byteLimit));
        }
        return limited;
    }

    @Override
    public boolean consume(List<ReadResult> results, ResultBuilder builder) {
        ReadResult result = results.getFirst();
        for (Page page : result.pages()) {
            for (Row row : page.rows()) {

                if (!builder.add(row, result)) {
                    return false;
                }
            }
            Span span = spans.get(nextIndex);
            byte[] end = span.end();
            if (end != null && page.isTruncated() && !builder.isPartitionComplete(span.start())) {
                byte[] lastKey = page.rows().getLast().key();
                byte[] newStart = isReversed ? span.start() : Keys.getSuccessor(lastKey);
                byte[] newEnd = isReversed ? lastKey : end;
                if (Keys.ORDER.compare(newStart, newEnd) < 0) {
                    spans.set(nextIndex, Span.ofInterval(newStart, newEnd));
                    break;
                }
            }
            nextIndex++;
        }
        return true;
    }
}
