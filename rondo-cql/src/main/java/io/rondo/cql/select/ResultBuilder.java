package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.ThreadCache;
import io.rondo.cql.plan.Result;
import io.rondo.cql.plan.ResultRows;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Column;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.type.NanValues;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns stored rows into one page of a result. In each partition, the static row must come first. */
final class ResultBuilder {
    /** A page ends after the row with which it reaches this size. */
    private static final int PAGE_BYTES = 4 << 20;

    private static final ThreadCache<ResultBuilder> CACHE = new ThreadCache<>(ResultBuilder::new);

    private record SortKey(byte[] encoding, int startOffset, int endOffset) {}

    private final ResultRows rows = new ResultRows();
    private final RowView view = new RowView();

    /** The ordered encoding of the merge key of each row, if the query merges partitions. */
    private final List<SortKey> sortKeys = new ArrayList<>();

    @SuppressWarnings("NullAway.Init") // Set by take.
    private BoundQuery bound;

    @SuppressWarnings("NullAway.Init")
    private Query query;

    private long timeMicros;
    private @Nullable Group group;

    /** The key up to which {@link #rows} covers the table, and the number of result rows of its partition up to there. */
    private byte @Nullable [] lastKey;

    private int lastPartitionCount;
    private boolean partitionHasRows;
    private int partitionCount;

    /** Whether the page ends by the size of its stored rows too: those so far, and those up to {@link #lastKey}. */
    private boolean isLimitedByStoredBytes;

    private long storedBytes;
    private long coveredBytes;

    private ResultBuilder() {}

    /** An empty page of {@code bound}. */
    static ResultBuilder take(BoundQuery bound) {
        ResultBuilder builder = CACHE.take();
        builder.start(bound);
        return builder;
    }

    /** An empty page of {@code bound}, whose filter may keep what it sees of each row. */
    static ResultBuilder takeForVisitor(BoundQuery bound) {
        ResultBuilder builder = take(bound);
        builder.isLimitedByStoredBytes = true;
        return builder;
    }

    /** Makes this builder available to {@link #take}, which invalidates its result. */
    void release() {
        rows.clear();
        sortKeys.clear();
        view.reset(query.layout());
        group = null;
        lastKey = null;
        CACHE.release(this);
    }

    int getRowDemand() {
        return bound.getRowDemand(rows.getRowCount());
    }

    int getMaxResultBytes() {
        return !bound.isPaged() && !List.of().equals(query.groupKey()) ? Limits.MAX_RESULT_BYTES : PAGE_BYTES;
    }

    boolean hasRows() {
        return rows.getRowCount() > 0;
    }

    boolean isFull() {
        return (getReturnedCount() >= bound.limit() && !query.mergesPartitions())
                || (bound.isPaged()
                        && (rows.getRowCount() >= bound.pageSize() || rows.getByteCount() >= getPageBytes()))
                || (isLimitedByStoredBytes && coveredBytes >= PAGE_BYTES);
    }

    /** Whether no further row of the partition of {@code key} can enter the result. */
    boolean isPartitionComplete(byte[] key) {
        boolean isAtLimit = partitionCount >= bound.perPartitionLimit()
                || (query.mergesPartitions() && partitionCount >= bound.limit());
        return isAtLimit && view.isInPartitionOf(key) && (group == null || query.isDistinct());
    }

    /** Adds a row of the table from {@code source}, or returns false if the page is full. */
    boolean add(Row stored, ReadResult source) {
        if (isFull()) {
            return false;
        }
        LowPriorityThread.pauseIfDue();
        timeMicros = source.observedMicros();
        if (!view.isInPartitionOf(stored.key())) {
            finishPartition();
            if (isFull()) {
                return false;
            }
        }
        storedBytes += stored.key().length + stored.value().length;
        ClockGaps gaps = bound.bindings().getClockGaps(timeMicros);
        view.load(stored.key(), stored.value(), source.committedMicros(), gaps);
        if (view.isClusteredRowLive()) {
            partitionHasRows = true;
            addView();
        }
        if (query.groupKey() == null && view.hasClusteredRow() && !hasStaticOnlyRow()) {
            lastKey = stored.key();
            lastPartitionCount = partitionCount;
        }
        return true;
    }

    /** Ends the page. Unless {@code isExhausted}, the builder is full and rows may remain. */
    Result.Rows build(boolean isExhausted) {
        boolean hasMore = !isExhausted;
        if (isExhausted && isFull()) {
            hasMore = group != null || hasStaticOnlyRow();
        } else if (isExhausted) {
            finishPartition();
            hasMore = group != null && isFull();
            if (!hasMore) {
                finishLastGroup();
            }
        }
        if (query.mergesPartitions()) {
            return new Result.Rows(query.selection().columns(), getSortedRows(), null);
        }
        byte[] state = hasMore && getReturnedCount() < bound.limit() && lastKey != null
                ? new PagingState(lastKey, getReturnedCount(), lastPartitionCount).encode()
                : null;
        return new Result.Rows(query.selection().columns(), rows, state);
    }

    /** Whether {@link #buildShortPage} succeeds. */
    boolean canEndPage() {
        return isFull() || (bound.isPaged() && lastKey != null);
    }

    /** Ends the page after the rows so far, because a snapshot holds at most {@code maxBytes}. Throws if no page can end here. */
    Result.Rows buildShortPage(int maxBytes) {
        if (!canEndPage()) {
            throw invalid(("The result needs more stored rows than the limit of %d bytes for one snapshot; "
                            + "select fewer rows, or read pages of them without an aggregate")
                    .formatted(maxBytes));
        }
        return build(false);
    }

    private void start(BoundQuery newQuery) {
        bound = newQuery;
        isLimitedByStoredBytes = false;
        storedBytes = 0;
        coveredBytes = 0;
        query = newQuery.query();
        view.reset(query.layout());
        PagingState state = newQuery.state();
        partitionHasRows = state != null;
        partitionCount = state == null ? 0 : state.partitionReturnedCount();
        if (state != null) {
            view.load(state.lastKey(), null, 0, ClockGaps.NONE);
        }
    }

    /** A page of a query by index holds all rows of its snapshot, which has at most that size. */
    private int getPageBytes() {
        return query.index() == null ? PAGE_BYTES : Limits.MAX_REQUEST_BYTES;
    }

    private int getReturnedCount() {
        return bound.getPreviousRowCount() + rows.getRowCount();
    }

    /** Whether the current partition yields a row of static cells alone unless a live row follows. */
    boolean hasStaticOnlyRow() {
        return !partitionHasRows && view.isStaticRowLive() && query.returnsStaticOnlyRows();
    }

    private void finishPartition() {
        if (hasStaticOnlyRow()) {
            view.removeClusteredRow();
            addView();
        }
        view.reset(query.layout());
        partitionHasRows = false;
        partitionCount = 0;
    }

    private void addView() {
        if (!bound.filter().test(view)) {
            return;
        }
        Bindings bindings = bound.bindings();
        List<Column> groupKey = query.groupKey();
        if (group != null && groupKey != null && group.includes(view, groupKey)) {
            if (!query.isDistinct() || partitionCount++ == 0) {
                group.add(view, bindings, timeMicros);
            }
            return;
        }
        if (partitionCount >= bound.perPartitionLimit()) {
            return;
        }
        if (groupKey == null) {
            bindings.setRow(view, timeMicros);
            appendRow(view.getKey(), ++partitionCount);
            return;
        }
        finishGroup();
        group = new Group(query.selection().aggregates(), view, ++partitionCount);
        group.add(view, bindings, timeMicros);
    }

    private void finishLastGroup() {
        List<Column> groupKey = query.groupKey();
        if (group == null && groupKey != null && groupKey.isEmpty()) {
            // An aggregate without GROUP BY yields a row even for no input.
            group = new Group(query.selection().aggregates(), view, 1);
        }
        finishGroup();
    }

    private void finishGroup() {
        if (group != null) {
            group.bindResults(bound.bindings(), timeMicros);
            appendRow(group.getLastKey(), group.getOrdinalInPartition());
            group = null;
        }
    }

    /** Appends the result row of the current bindings, which covers the table up to {@code coveredKey}. */
    private void appendRow(byte @Nullable [] coveredKey, int ordinalInPartition) {
        int startOffset = rows.getByteCount();
        query.selection().appendRow(bound.bindings(), rows);
        lastKey = coveredKey;
        coveredBytes = storedBytes;
        lastPartitionCount = ordinalInPartition;
        if (query.mergesPartitions()) {
            sortKeys.add(new SortKey(getSortKey(bound.bindings().getRow()), startOffset, rows.getByteCount()));
        }
    }

    private byte[] getSortKey(RowView row) {
        byte[] sortKey = new byte[0];
        for (Column column : query.mergeKey()) {
            byte[] value = row.getValue(column);
            sortKey = value == null
                    ? sortKey
                    : Slice.append(sortKey, column, NanValues.canonicalizeNan(column.type(), value));
        }
        return sortKey;
    }

    private ResultRows getSortedRows() {
        Comparator<byte[]> order = query.isReversed() ? Keys.ORDER.reversed() : Keys.ORDER;
        ResultRows sorted = new ResultRows();
        sortKeys.stream()
                .sorted(Comparator.comparing(SortKey::encoding, order))
                .limit(bound.limit())
                .forEachOrdered(key -> sorted.copyRow(rows, key.startOffset(), key.endOffset()));
        return sorted;
    }
}
