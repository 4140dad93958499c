package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.Limits;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures the rows of a request that names many, before it becomes a transaction. An execution holds all rows of a
 * command in memory, and a committed transaction must execute, so one that is too large would stop each replica at every start.
 * Afterwards the rows can grow only by what clients write until the commit. See journal/audit.md.
 */
public final class InputSizeCheck implements Callback<ReadResult> {
    /** So few rows fit the heap whatever their size, and are not measured. */
    private static final int MAX_UNMEASURED_SPANS = 64;

    /** So many rows of one token fit a message between nodes, which has 256 MiB, whatever their size. */
    private static final int MAX_ROWS_PER_MESSAGE = 15;

    /** Each round reads this many times the spans of the last, which bounds both the rounds and their memory. */
    private static final int GROWTH_FACTOR = 4;

    private final Execution execution;
    private final List<Span> spans;
    private final Runnable continuation;
    private final AtomicInteger pendingReadCount = new AtomicInteger();
    private final AtomicLong byteCount = new AtomicLong();
    private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();
    private int nextIndex;

    private InputSizeCheck(Execution execution, List<Span> spans, Runnable continuation) {
        this.execution = execution;
        this.spans = spans;
        this.continuation = continuation;
    }

    /** Runs {@code continuation} if the rows of {@code spans} are within the limit, and fails {@code execution} if not. */
    public static void run(Execution execution, List<Span> spans, Runnable continuation) {
        if (isNeeded(spans)) {
            new InputSizeCheck(execution, spans, continuation).startRound();
        } else {
            continuation.run();
        }
    }

    /** Submits {@code command} if its rows are within the limit, and fails {@code execution} if not. */
    public static void submit(Execution execution, Command command, Callback<byte[]> callback) {
        if (isNeeded(command.getReads())) {
            run(execution, command.getReads(), () -> execution.getDatabase().submit(command, callback));
        } else {
            execution.getDatabase().submit(command, callback);
        }
    }

    /** A replica can execute on one token whose rows fit no message, but no engine need hold two such tokens. */
    public static boolean isNeeded(List<Span> spans) {
        return spans.size() > MAX_UNMEASURED_SPANS
                || (spans.size() > MAX_ROWS_PER_MESSAGE && countLargeTokens(spans) > 1);
    }

    /** A slice ends within one row after its limit, which is at most the size of a row, so it counts as two. */
    private static int countLargeTokens(List<Span> spans) {
        Long2IntOpenHashMap rowCounts = new Long2IntOpenHashMap();
        spans.forEach(span -> rowCounts.addTo(span.getFirstToken(), span.end() == null ? 1 : 2));
        return (int) rowCounts
                .values()
                .intStream()
                .filter(rowCount -> rowCount > MAX_ROWS_PER_MESSAGE)
                .count();
    }

    @Override
    public void onSuccess(ReadResult result) {
        byteCount.addAndGet(
                result.pages().stream().mapToLong(page -> page.byteCount()).sum());
        finishRead();
    }

    /** No write has been submitted, so a timeout leaves nothing in doubt. */
    @Override
    public void onFailure(Failure cause) {
        failure.set(cause == Failure.TIMEOUT ? Failure.SLOW_SIZE_CHECK : cause);
        finishRead();
    }

    private void startRound() {
        int endIndex = Math.min(spans.size(), Math.max(MAX_UNMEASURED_SPANS, GROWTH_FACTOR * nextIndex));
        Collection<List<Span>> spansByToken = spans.subList(nextIndex, endIndex).stream()
                .collect(Collectors.groupingBy(Span::getFirstToken))
                .values();
        nextIndex = endIndex;
        pendingReadCount.set(spansByToken.size());
        spansByToken.forEach(tokenSpans -> execution.getDatabase().read(tokenSpans, this));
    }

    private void finishRead() {
        if (pendingReadCount.decrementAndGet() > 0) {
            return;
        }
        Failure cause = failure.get();
        if (byteCount.get() > Limits.MAX_INPUT_BYTES) {
            execution.fail(CqlException.invalid(
                    "The first %d rows or slices that the request names hold %d bytes, above the limit of %d"
                            .formatted(nextIndex, byteCount.get(), Limits.MAX_INPUT_BYTES)));
        } else if (cause != null) {
            execution.fail(CqlException.ofWriteFailure(cause));
        } else if (nextIndex < spans.size()) {
            startRound();
        } else {
            continuation.run();
        }
    }
}
