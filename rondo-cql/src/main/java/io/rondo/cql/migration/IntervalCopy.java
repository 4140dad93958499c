package io.rondo.cql.migration;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.StoredValue;
import io.rondo.cql.schema.Table;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Copies the rows of an interval of tokens, one page at a time. It starts at a cursor, unless it has a single token. */
final class IntervalCopy {
    /** The size of the rows is unknown before the first page. */
    static final int FIRST_PAGE_SIZE = 100;

    private static final int MAX_PAGE_SIZE = 5000;
    private static final int PAGE_BYTES = 2 << 20;

    /** A command blocks its tokens for a round trip. */
    private static final int MAX_COMMAND_ROWS = 512;

    private static final int MAX_COMMAND_BYTES = 256 << 10;

    /** Why tokens are copied. */
    enum Purpose {
        /** A request waits for one token. */
        TOKEN,
        /** A scan waits for an interval. */
        SCAN,
        /** Nothing waits. Such a copy is paced, and ends where another is ahead of it. */
        BACKGROUND
    }

    private final MigrationHost host;
    private final TableCopy copy;
    private final Table table;
    private final String query;
    private final Purpose purpose;
    private final long firstToken;
    private final long lastToken;
    private final CompletableFuture<Long> result = new CompletableFuture<>();

    /** The lowest token that has not been completed. */
    private long nextToken;

    private long rowCount;

    IntervalCopy(MigrationHost host, TableCopy copy, Purpose purpose, long firstToken, long lastToken) {
        this.host = host;
        this.copy = copy;
        this.purpose = purpose;
        this.firstToken = firstToken;
        this.lastToken = lastToken;
        table = copy.getTable();
        query = copy.getSourceTable()
                .formatQuery(requireNonNull(table.migration()).keyspace(), true);
        nextToken = firstToken;
    }

    /** The result is the number of rows that have been read. */
    CompletableFuture<Long> start() {
        fetchPage(null);
        return result;
    }

    private void fetchPage(byte @Nullable [] pagingState) {
        int pageSize = purpose == Purpose.BACKGROUND
                ? copy.getPacer().limitPageSize(table, copy.getPageSize())
                : copy.getPageSize();
        Executor executor = purpose == Purpose.BACKGROUND ? host.backgroundExecutor() : host.scheduler();
        CompletableFuture<?> turn =
                purpose == Purpose.BACKGROUND ? copy.getPacer().awaitTurn() : CompletableFuture.completedFuture(true);
        failAfter(turn.thenCompose(_ -> host.sources()
                        .fetchPage(new SourceReader.PageRequest(
                                table, query, firstToken, lastToken, pageSize, pagingState)))
                .thenAcceptAsync(this::convertPage, executor));
    }

    private void convertPage(SourceReader.SourcePage page) {
        copy.recordSourceRead();
        List<Row> rows =
                copy.getSourceTable().convertRows(page.rows(), host.clock().getClusterMicros());
        checkOrder(rows);
        rowCount += rows.size();
        copy.setPageSize(
                rows.isEmpty()
                        ? copy.getPageSize()
                        : Math.clamp((long) PAGE_BYTES * rows.size() / Row.countBytes(rows), 1, MAX_PAGE_SIZE));
        if (purpose == Purpose.BACKGROUND) {
            copy.getPacer().addRows(table, rows.size());
        }
        if (rows.isEmpty() && page.pagingState() != null) {
            fetchPage(page.pagingState());
        } else {
            storeRows(rows, page.pagingState());
        }
    }

    /** The cursor would pass a row that comes too late. */
    private void checkOrder(List<Row> rows) {
        long previousToken = nextToken;
        for (Row row : rows) {
            long token = Keys.getToken(row.key());
            if (token < previousToken || token > lastToken) {
                throw invalid("The source has returned token %d after token %d; it must use Murmur3Partitioner"
                        .formatted(token, previousToken));
            }
            previousToken = token;
        }
    }

    /** Stores the first of {@code rows}, which end their page, and then the others. The last token of a page may continue on the next. */
    private void storeRows(List<Row> rows, byte @Nullable [] pagingState) {
        int count = 0;
        for (long byteCount = 0;
                count < Math.min(rows.size(), MAX_COMMAND_ROWS) && byteCount < MAX_COMMAND_BYTES;
                count++) {
            byteCount += rows.get(count).key().length + rows.get(count).value().length;
        }
        List<Row> remainingRows = rows.subList(count, rows.size());
        boolean isLast = remainingRows.isEmpty() && pagingState == null;
        long completeToken = isLast
                ? lastToken
                : Keys.getToken(rows.get(Math.min(count, rows.size() - 1)).key()) - 1;
        ImportCommand command = new ImportCommand(
                table.id(),
                copy.getSegments(),
                nextToken,
                completeToken,
                purpose == Purpose.TOKEN,
                rows.subList(0, count));
        CompletableFuture<byte[]> stored = new CompletableFuture<>();
        host.database().submit(command, StoredValue.createCallback(stored, Failure.TIMEOUT));
        failAfter(stored.thenAcceptAsync(
                cursors -> {
                    boolean isOvertaken = copy.recordImport(command, cursors);
                    if (isLast || (isOvertaken && purpose == Purpose.BACKGROUND)) {
                        result.complete(rowCount);
                        return;
                    }
                    nextToken = completeToken + 1;
                    if (remainingRows.isEmpty()) {
                        fetchPage(pagingState);
                    } else {
                        storeRows(remainingRows, pagingState);
                    }
                },
                host.scheduler()));
    }

    private void failAfter(CompletableFuture<?> step) {
        var _ = step.whenComplete((_, error) -> {
            if (error != null) {
                copy.recordError(error);
                result.completeExceptionally(error);
            }
        });
    }
}
