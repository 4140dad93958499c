package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.PeakBytes;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.where.TokenRange;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table's rows in a range of tokens. One read covers one range of the ring, so a fetch reads several ranges at once:
 * more than the last fetch if that exhausted all of its ranges, otherwise one.
 */
final class ScanSource {
    private static final int MAX_PARALLEL_READS = 512;
    private static final int SPARSE_GROWTH_FACTOR = 8;
    static final int FETCH_BYTES = 4 << 20;
    static final int MAX_SPAN_BYTES = 1 << 20;
    private static final int MIN_SPAN_ROWS = 64;

    /** A range that is read ahead returns nothing if its last row exceeds its limit by more than this. */
    private static final int MAX_READ_AHEAD_EXCESS_BYTES = 256 << 10;

    /** Bounds the tokens of the command that settles the expiry of a page. */
    private static final int MAX_SPAN_ROWS = Limits.MAX_REQUEST_PARTITIONS;

    private final Ranges ranges;
    private final Clock clock;
    private final PeakBytes rowBytes;
    private final int tableId;
    private final boolean readsStaticRows;
    private final long lastToken;
    private final byte[] end;
    private final List<Span> fetched = new ArrayList<>();
    private byte[] position;

    /** The partition in which {@link #position} lies, if the rest of its rows must be read together with its static row. */
    private @Nullable Partition resumedPartition;

    /** How often the scan has returned to the first row of {@link #resumedPartition}. */
    private int restartCount;

    /** That of the last read from the first row of {@link #resumedPartition} after a restart, while the cluster has no snapshots. */
    private @Nullable Timestamp restartFrontier;

    /** That of {@link #resumedPartition}, if one read after a restart has not covered it. */
    private @Nullable PartitionSnapshot snapshot;

    private int readCount = 1;
    private int maxReadCount = MAX_PARALLEL_READS;

    /** Grows with each truncated read, because rows of other tables count toward the limit. */
    private int minRowLimit = MIN_SPAN_ROWS;

    ScanSource(Query query, TokenRange tokens, Execution execution, @Nullable PagingState state) {
        this.ranges = execution.getRanges();
        this.clock = execution.getClock();
        this.rowBytes = new PeakBytes(execution.getMemoryMeter()::addWorkingBytes);
        this.tableId = query.layout().table().id();
        this.readsStaticRows = query.readsStaticRow();
        this.lastToken = tokens.last();
        end = Keys.getTokenEnd(tokens.last());
        position = Keys.getTokenStart(tokens.first());
        if (state != null) {
            if (!tokens.contains(state.getPartition().token())) {
                throw PagingState.createError();
            }
            position = Keys.getSuccessor(state.lastKey());
            resumedPartition = readsStaticRows ? state.getPartition() : null;
        }
    }

    long getNextToken() {
        return Keys.getToken(position);
    }

    /** The most ranges that the next fetch reads. */
    int getReadCount() {
        return readCount;
    }

    void limitReadCount(long maxCount) {
        readCount = Math.clamp(maxCount, 1, readCount);
    }

    /** Whether the scan goes on only once it has seen its partition at one instant, or finds a live row there. */
    boolean hasRestartedPartition() {
        return restartCount > 0;
    }

    boolean isExhausted() {
        return Keys.ORDER.compare(position, end) >= 0;
    }

    /** Reads the next rows, and passes them on as results to consume in order. The last page of each is that of {@link #getFetchedSpan}. */
    void fetch(Database database, int rowDemand, int maxSpanBytes, Callback<List<ReadResult>> callback) {
        fetched.clear();

        int rowLimit = Math.clamp(rowDemand, minRowLimit, MAX_SPAN_ROWS);
        int byteLimit = Math.min(maxSpanBytes, FETCH_BYTES / readCount);
        if (resumedPartition != null && restartCount > 1 && database.supportsSnapshots()) {
            if (snapshot == null) {
                snapshot = new PartitionSnapshot(database, resumedPartition);
                position = getStaticRowKey(resumedPartition);
            }
            fetched.add(Span.ofInterval(position, Slice.getPrefixEnd(resumedPartition.prefix())));
            snapshot.readChunk(List.copyOf(fetched), maxSpanBytes, Callbacks.map(callback, List::of));
            return;
        } else if (resumedPartition != null) {
            if (hasRestartedPartition() && isAtFirstRow(resumedPartition)) {
                rowLimit = Span.UNLIMITED;
                byteLimit = restartCount == 1 ? maxSpanBytes : Limits.MAX_REQUEST_BYTES;
            }
            fetched.add(new Span(position, Slice.getPrefixEnd(resumedPartition.prefix()), false, rowLimit, byteLimit));
            ConsistentReads.readPartition(
                    database,
                    clock,
                    List.of(resumedPartition.getSpan(Slice.STATIC_ROW), fetched.getFirst()),
                    Callbacks.map(callback, List::of));
            return;
        }
        byte[] start = position;
        for (int index = 0; index < readCount && Keys.ORDER.compare(start, end) < 0; index++) {
            long spanLastToken = Math.min(lastToken, ranges.getLastToken(ranges.getRange(Keys.getToken(start))));
            fetched.add(new Span(start, Keys.getTokenEnd(spanLastToken), false, rowLimit, byteLimit, tableId));
            start = getStartAfter(spanLastToken);
        }
        List<Span> spans = List.copyOf(fetched);
        int maxReadAheadBytes = byteLimit + MAX_READ_AHEAD_EXCESS_BYTES;
        ParallelReads.run(
                spans.size(),
                FETCH_BYTES,
                rowBytes,
                (index, next) -> ConsistentReads.scan(
                        database,
                        clock,
                        spans.get(index),
                        index > 0 ? maxReadAheadBytes : Span.UNLIMITED,
                        tableId,
                        readsStaticRows,
                        next),
                callback);
    }

    Span getFetchedSpan(int index) {
        return fetched.get(index);
    }

    /** Makes all later fetches smaller than the last one, or returns false if that read a single range. */
    boolean tryReduceReadAhead() {
        if (readCount == 1) {
            return false;
        }
        maxReadCount = Math.max(1, readCount / 4);
        readCount = maxReadCount;
        return true;
    }

    /** Feeds the last fetch to {@code builder}. Returns false if that became full while rows may remain. */
    boolean consume(List<ReadResult> results, ResultBuilder builder) {
        if (resumedPartition != null) {
            return snapshot != null
                    ? consumeSnapshotChunk(resumedPartition, results.getFirst(), builder)
                    : consumeResumedPartition(resumedPartition, results.getFirst(), builder);
        }
        int rowCount = results.stream()
                .mapToInt(result -> result.pages().getFirst().rows().size())
                .sum();
        readCount = Math.min(
                maxReadCount, (SPARSE_GROWTH_FACTOR * rowCount < readCount ? SPARSE_GROWTH_FACTOR : 2) * readCount);
        for (int index = 0; index < results.size(); index++) {
            Page page = results.get(index).pages().getFirst();
            for (Row row : page.rows()) {
                if (Partition.getTableId(row.key()) == tableId && !builder.add(row, results.get(index))) {
                    return false;
                }
            }
            if (page.isTruncated()) {
                resumeAfter(page.rows().getLast().key(), builder);
                break;
            }
            position = getStartAfter(fetched.get(index).getLastToken());
        }
        if (results.size() < fetched.size()) {
            readCount = 1;
        }
        return true;
    }

    /** Call when the page ends. */
    void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private boolean consumeSnapshotChunk(Partition partition, ReadResult chunk, ResultBuilder builder) {
        Page page = chunk.pages().getFirst();
        if ((Arrays.equals(position, getStaticRowKey(partition))
                        && !builder.add(createEmptyStaticRow(partition), chunk))
                || !page.rows().stream().allMatch(row -> builder.add(row, chunk))) {
            return false;
        }
        if (page.isTruncated()) {
            resumeAfter(page.rows().getLast().key(), builder);
        } else {
            leavePartition(partition);
        }
        endRestartsAfterPartition();
        return true;
    }

    private boolean consumeResumedPartition(Partition partition, ReadResult result, ResultBuilder builder) {
        if (result.pages().size() < 2) {
            throw invalid("A static row with expiring cells exceeds the limit of %d bytes for one snapshot"
                    .formatted(Limits.MAX_REQUEST_BYTES));
        }
        List<Row> staticRows = result.pages().getFirst().rows();
        Row staticRow = staticRows.isEmpty() ? createEmptyStaticRow(partition) : staticRows.getFirst();
        Page page = result.pages().getLast();
        if (hasRestartedPartition()) {
            rowBytes.raiseTo(page.byteCount());
        }
        if (!builder.add(staticRow, result) || !page.rows().stream().allMatch(row -> builder.add(row, result))) {
            return false;
        }
        boolean isUnchanged = false;
        if (hasRestartedPartition() && isAtFirstRow(partition)) {
            // If no transaction lies between the starts of two passes, the first has seen all rows at one instant.
            isUnchanged = builder.hasStaticOnlyRow() && !OptimisticSnapshot.isStale(restartFrontier, result.frontier());
            restartFrontier = result.frontier();
        }
        if (page.isTruncated() && !isUnchanged) {
            resumeAfter(page.rows().getLast().key(), builder);
        } else if (builder.hasStaticOnlyRow() && !isAtFirstRow(partition)) {
            // A live row may have been written behind the scan, so only a read of all rows shows that there is none.
            position = getFirstRowKey(partition);
            restartCount++;
        } else {
            leavePartition(partition);
        }
        endRestartsAfterPartition();
        return true;
    }

    private void leavePartition(Partition partition) {
        position = Slice.getPrefixEnd(partition.prefix());
        resumedPartition = null;
    }

    private void endRestartsAfterPartition() {
        if (resumedPartition == null) {
            restartCount = 0;
            restartFrontier = null;
            closeSnapshot();
        }
    }

    /** An empty row replaces the static cells of the previous fetch. */
    private static Row createEmptyStaticRow(Partition partition) {
        return new Row(getStaticRowKey(partition), StoredRow.decodeAll(null).encode());
    }

    private static byte[] getStaticRowKey(Partition partition) {
        return partition.getKey(Slice.STATIC_ROW.start());
    }

    private boolean isAtFirstRow(Partition partition) {
        return Arrays.equals(position, getFirstRowKey(partition));
    }

    private static byte[] getFirstRowKey(Partition partition) {
        return Keys.getSuccessor(getStaticRowKey(partition));
    }

    private void resumeAfter(byte[] lastKey, ResultBuilder builder) {
        position = getResumeKey(lastKey, builder);
        boolean isInPartition =
                readsStaticRows && Partition.getTableId(lastKey) == tableId && !builder.isPartitionComplete(lastKey);
        resumedPartition = isInPartition ? Partition.ofKey(lastKey) : null;
        readCount = 1;
        minRowLimit = Math.min(MAX_SPAN_ROWS, 2 * minRowLimit);
    }

    /** Skips what remains of a complete partition, of another table or of the outcomes, any of which can be large. */
    private byte[] getResumeKey(byte[] lastKey, ResultBuilder builder) {
        long token = Keys.getToken(lastKey);
        if (Partition.getTableId(lastKey) == tableId) {
            return builder.isPartitionComplete(lastKey)
                    ? Slice.getPrefixEnd(Partition.ofKey(lastKey).prefix())
                    : Keys.getSuccessor(lastKey);
        }
        byte[] tablePrefix = Partition.getTablePrefix(token, tableId);
        return Keys.ORDER.compare(lastKey, tablePrefix) < 0 ? tablePrefix : getStartAfter(token);
    }

    private byte[] getStartAfter(long token) {
        return token == lastToken ? end : Keys.getTokenStart(token + 1);
    }
}
