package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.plan.Result;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Column;
import io.rondo.cql.term.Bindings;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns stored rows into one page of a result. In each partition, the static row must come first. */
final class ResultBuilder {
    /** A page ends after the row with which it reaches this size. */
    private static final int PAGE_BYTES = 4 << 20;

    private static final StoredRow EMPTY_ROW = StoredRow.createEmpty();

    private final Query query;
    private final Bindings bindings;
    private final Predicate<RowView> filter;
    private final int limit;
    private final int perPartitionLimit;
    private final int pageSize;
    private final List<byte[] @Nullable []> rows = new ArrayList<>();

    /** The ordered encoding of the merge key of each row, if the query merges partitions. */
    private final List<byte[]> sortKeys = new ArrayList<>();

    private int returnedCount;
    private long byteCount;
    private long timeMicros;
    private @Nullable Group group;

    /** The key up to which {@link #rows} covers the table, and the number of result rows of its partition up to there. */
    private byte @Nullable [] lastKey;

    private int lastPartitionCount;

    private @Nullable Partition partition;
    private StoredRow staticRow = EMPTY_ROW;
    private boolean partitionHasRows;
    private int partitionCount;

    ResultBuilder(Query query, Bindings bindings, int pageSize, @Nullable PagingState state) {
        this.query = query;
        this.bindings = bindings;
        this.pageSize = query.mergesPartitions() ? Integer.MAX_VALUE : pageSize;
        filter = query.where().bindFilter(bindings);
        limit = Query.bindLimit(query.limit(), bindings);
        perPartitionLimit = Query.bindLimit(query.perPartitionLimit(), bindings);
        if (state != null) {
            returnedCount = state.returnedCount();
            partition = state.getPartition();
            partitionHasRows = true;
            partitionCount = state.partitionReturnedCount();
        }
    }

    /** How many more live rows of one partition can be of use; {@link Span#UNLIMITED} if that is unknown. */
    int getRowDemand() {
        if (query.groupKey() != null || query.where().findFilteredColumn() != null) {
            return Span.UNLIMITED;
        }
        int remaining = query.mergesPartitions() ? limit : Math.min(limit - returnedCount, pageSize - rows.size());
        return Math.max(1, query.where().namesPartitions() ? Math.min(remaining, perPartitionLimit) : remaining);
    }

    boolean isFull() {
        return (returnedCount >= limit && !query.mergesPartitions())
                || (pageSize != Integer.MAX_VALUE && (rows.size() >= pageSize || byteCount >= PAGE_BYTES));
    }

    /** Whether no further row of the partition of {@code key} can enter the result. */
    boolean isPartitionComplete(byte[] key) {
        boolean isAtLimit =
                partitionCount >= perPartitionLimit || (query.mergesPartitions() && partitionCount >= limit);
        return isAtLimit && partition != null && partition.contains(key) && (group == null || query.isDistinct());
    }

    /** Adds a row of the table from {@code source}, or returns false if the page is full. */
    boolean add(Row stored, ReadResult source) {
        if (isFull()) {
            return false;
        }
        byte[] key = stored.key();
        timeMicros = source.observedMicros();
        if (partition == null || !partition.contains(key)) {
            finishPartition();
            if (isFull()) {
                return false;
            }
            partition = Partition.ofKey(key);
        }
        Partition current = partition;
        StoredRow row = StoredRow.decode(stored.value(), source.committedMicros())
                .removeColumns(query.layout().droppedColumnIds());
        if (current.isStaticRow(key)) {
            staticRow = row;
        } else if (row.isLive()) {
            partitionHasRows = true;
            addView(new RowView(query.layout(), current, staticRow, key, row));
        }
        if (query.groupKey() == null && !current.isStaticRow(key) && !hasStaticOnlyRow()) {
            lastKey = key;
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
            hasMore = isFull() && group != null;
            if (!hasMore) {
                finishLastGroup();
            }
        }
        if (query.mergesPartitions()) {
            return new Result.Rows(query.selection().columns(), getSortedRows(), null);
        }
        byte[] state = hasMore && returnedCount < limit && lastKey != null
                ? new PagingState(lastKey, returnedCount, lastPartitionCount).encode()
                : null;
        return new Result.Rows(query.selection().columns(), rows, state);
    }

    /** Ends the page after the rows so far, because a snapshot holds at most {@code maxBytes}. Throws if no page can end here. */
    Result.Rows buildShortPage(int maxBytes) {
        if (!isFull() && (pageSize == Integer.MAX_VALUE || lastKey == null)) {
            throw invalid(("The result needs more stored rows than the limit of %d bytes for one snapshot; "
                            + "select fewer rows, or read pages of them without an aggregate")
                    .formatted(maxBytes));
        }
        return build(false);
    }

    /** Whether the query has aggregates and no GROUP BY. */
    private boolean isSingleAggregate() {
        List<Column> groupKey = query.groupKey();
        return groupKey != null && groupKey.isEmpty();
    }

    private boolean hasStaticOnlyRow() {
        return !partitionHasRows && staticRow.isLive() && query.returnsStaticOnlyRows();
    }

    private void finishPartition() {
        if (partition != null && hasStaticOnlyRow()) {
            addView(new RowView(query.layout(), partition, staticRow, null, EMPTY_ROW));
        }
        partition = null;
        staticRow = EMPTY_ROW;
        partitionHasRows = false;
        partitionCount = 0;
    }

    private void addView(RowView view) {
        if (!filter.test(view)) {
            return;
        }
        List<Column> groupKey = query.groupKey();
        if (group != null && groupKey != null && group.includes(view, groupKey)) {
            if (!query.isDistinct() || partitionCount++ == 0) {
                group.add(view, bindings, timeMicros);
            }
            return;
        }
        if (partitionCount >= perPartitionLimit) {
            return;
        }
        if (groupKey == null) {
            bindings.setRow(view, timeMicros);
            emit(view, ++partitionCount);
            return;
        }
        finishGroup();
        group = new Group(query.selection().aggregates(), view, ++partitionCount);
        group.add(view, bindings, timeMicros);
    }

    private void finishLastGroup() {
        if (group == null && isSingleAggregate()) {
            // An aggregate without GROUP BY yields a row even for no input.
            group = new Group(query.selection().aggregates(), RowView.createAbsent(query.layout()), 1);
        }
        finishGroup();
    }

    private void finishGroup() {
        if (group != null) {
            group.bindResults(bindings, timeMicros);
            emit(group.getLastRow(), group.getOrdinalInPartition());
            group = null;
        }
    }

    /** Appends the result row of the current bindings, which covers the table up to {@code coveredRow}. */
    private void emit(RowView coveredRow, int ordinalInPartition) {
        byte[] @Nullable [] values = query.selection().evaluate(bindings);
        for (byte[] value : values) {
            byteCount += Integer.BYTES + (value == null ? 0 : value.length);
        }
        Limits.check("size in bytes of a result without paging", byteCount, Limits.MAX_RESULT_BYTES);
        rows.add(values);
        returnedCount++;
        lastKey = isSingleAggregate() ? null : coveredRow.getKey();
        lastPartitionCount = ordinalInPartition;
        if (query.mergesPartitions()) {
            sortKeys.add(getSortKey(bindings.getRow()));
        }
    }

    private byte[] getSortKey(RowView row) {
        byte[] sortKey = new byte[0];
        for (Column column : query.mergeKey()) {
            byte[] value = row.getValue(column);
            sortKey = value == null ? sortKey : Slice.append(sortKey, column, value);
        }
        return sortKey;
    }

    private List<byte[] @Nullable []> getSortedRows() {
        Comparator<byte[]> order = query.isReversed() ? Keys.ORDER.reversed() : Keys.ORDER;
        List<byte[] @Nullable []> sorted = new ArrayList<>();
        IntStream.range(0, rows.size())
                .boxed()
                .sorted(Comparator.comparing(sortKeys::get, order))
                .limit(limit)
                .forEachOrdered(index -> sorted.add(rows.get(index)));
        return sorted;
    }
}
