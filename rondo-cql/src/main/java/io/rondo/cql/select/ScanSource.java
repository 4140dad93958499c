package io.rondo.cql.select;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.where.TokenRange;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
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

    /** Bounds the tokens of the command that settles the expiry of a page. */
    private static final int MAX_SPAN_ROWS = Limits.MAX_REQUEST_PARTITIONS;

    private final Ranges ranges;
    private final int tableId;
    private final int group;
    private final long lastToken;
    private final byte[] end;
    private final List<Span> fetched = new ArrayList<>();
    private byte[] position;
    private @Nullable Span staticRow;
    private int readCount = 1;
    private int maxReadCount = MAX_PARALLEL_READS;

    /** Grows with each truncated read, because rows of other tables count toward the limit. */
    private int minRowLimit = MIN_SPAN_ROWS;

    ScanSource(Query query, TokenRange tokens, Execution execution, @Nullable PagingState state) {
        this.ranges = execution.getRanges();
        this.tableId = query.layout().table().id();
        this.group = execution.isUpgradeComplete() ? tableId : Keys.NO_GROUP;
        this.lastToken = tokens.last();
        end = Keys.getTokenEnd(tokens.last());
        position = Keys.getTokenStart(tokens.first());
        if (state != null) {
            if (!tokens.contains(state.getPartition().token())) {
                throw PagingState.createError();
            }
            position = Keys.getSuccessor(state.lastKey());
            staticRow = query.readsStaticRow() ? state.getPartition().getSpan(Slice.STATIC_ROW) : null;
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

    boolean isExhausted() {
        return Keys.ORDER.compare(position, end) >= 0;
    }

    /** Reads the next rows, and passes them on as results to consume in order. */
    void fetch(Database database, int rowDemand, int maxSpanBytes, Callback<List<ReadResult>> callback) {
        fetched.clear();
        if (staticRow != null) {
            fetched.add(staticRow);
        }
        int rowLimit = Math.clamp(rowDemand, minRowLimit, MAX_SPAN_ROWS);
        int byteLimit = Math.min(maxSpanBytes, FETCH_BYTES / readCount);
        byte[] start = position;
        for (int index = 0; index < readCount && Keys.ORDER.compare(start, end) < 0; index++) {
            long spanLastToken = Math.min(lastToken, ranges.getLastToken(ranges.getRange(Keys.getToken(start))));
            fetched.add(new Span(start, Keys.getTokenEnd(spanLastToken), false, rowLimit, byteLimit, group));
            start = getStartAfter(spanLastToken);
        }
        List<Span> spans = List.copyOf(fetched);
        List<Callback<ReadResult>> callbacks = Callbacks.join(spans.size(), callback);
        for (int index = 0; index < spans.size(); index++) {
            ConsistentReads.scan(database, spans.get(index), tableId, callbacks.get(index));
        }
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
        staticRow = null;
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
            Span span = fetched.get(index);
            if (span.end() != null && page.isTruncated()) {
                position = getResumeKey(page.rows().getLast().key(), builder);
                readCount = 1;
                minRowLimit = Math.min(MAX_SPAN_ROWS, 2 * minRowLimit);
                break;
            } else if (span.end() != null) {
                position = getStartAfter(span.getLastToken());
            }
        }
        return true;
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
