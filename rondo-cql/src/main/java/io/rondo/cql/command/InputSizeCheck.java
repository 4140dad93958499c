package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.Limits;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.SizeQuery;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the rows of a request that names many, before it becomes a transaction. An execution holds all rows of a
 * command in memory. It enforces the limit itself, but blocks the partitions meanwhile.
 */
public final class InputSizeCheck implements Callback<ReadResult> {
    /** So few rows are not worth a round trip. */
    public static final int MAX_UNMEASURED_SPANS = 64;

    /** So many rows of one token fit a message between nodes, which has 256 MiB, whatever their size. */
    private static final int MAX_ROWS_PER_MESSAGE = 15;

    /** So many rows are within the limit, whatever their size. */
    private static final int MAX_ROWS_WITHIN_LIMIT = Limits.MAX_INPUT_BYTES / Limits.MAX_REQUEST_BYTES;

    /** Each round reads this many times the spans of the last. */
    private static final int GROWTH_FACTOR = 4;

    /** Each token may load a row of the largest size. */
    private static final int MAX_TOKENS_PER_ROUND = 128;

    private final Execution execution;
    private final List<Span> spans;
    private final Runnable continuation;
    private final int maxBytes;
    private final Supplier<CqlException> errorFactory;
    /** Whether the execution enforces the limit, so that a failed measurement need not fail the request. */
    private final boolean isOptional;

    private final AtomicInteger pendingReadCount = new AtomicInteger();
    private final AtomicLong byteCount = new AtomicLong();
    private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();
    private int nextIndex;

    private InputSizeCheck(Execution execution, List<Span> spans, Runnable continuation, boolean isOptional) {
        this(execution, spans, continuation, isOptional, Limits.MAX_INPUT_BYTES, InputSizeCheck::createError);
    }

    private InputSizeCheck(
            Execution execution,
            List<Span> spans,
            Runnable continuation,
            boolean isOptional,
            int maxBytes,
            Supplier<CqlException> errorFactory) {
        this.maxBytes = maxBytes;
        this.errorFactory = errorFactory;
        this.isOptional = isOptional;
        this.execution = execution;
        this.spans = spans;
        this.continuation = continuation;
    }

    /** Runs {@code continuation} if the rows of {@code spans} are within the limit, and fails {@code execution} if not. */
    public static void run(Execution execution, List<Span> spans, Runnable continuation) {
        new InputSizeCheck(execution, spans, continuation, false).startRound();
    }

    /** As above, with the lower limit {@code maxBytes}. */
    public static void run(
            Execution execution,
            List<Span> spans,
            int maxBytes,
            Supplier<CqlException> errorFactory,
            Runnable continuation) {
        new InputSizeCheck(execution, spans, continuation, false, maxBytes, errorFactory).startRound();
    }

    /** Submits {@code command} if its rows are within the limit, and fails {@code execution} if not. */
    public static void submit(Execution execution, Command command, Callback<byte[]> callback) {
        if (isNeeded(command.getReads())) {
            run(execution, command.getReads(), () -> execution.getDatabase().submit(command, callback));
        } else if (command.getReads().size() > MAX_ROWS_WITHIN_LIMIT / 2
                && execution.getDatabase().hasSeenLargeRows(command.getTokens())
                && mayExceedLimit(command.getReads())) {
            new InputSizeCheck(
                            execution,
                            command.getReads(),
                            () -> execution.getDatabase().submit(command, callback),
                            true)
                    .startRound();
        } else {
            execution.getDatabase().submit(command, callback);
        }
    }

    /** A replica can execute on one token whose rows fit no message, but no engine need hold two such tokens. */
    public static boolean isNeeded(List<Span> spans) {
        return spans.size() > MAX_UNMEASURED_SPANS
                || (spans.size() > MAX_ROWS_PER_MESSAGE && countLargeTokens(spans) > 1);
    }

    /** It states no measured size, which would reveal stored values to a role that may only write. */
    static CqlException createError() {
        return CqlException.invalid(
                "The stored size in bytes of the rows and slices that the request names is above the limit of "
                        + Limits.MAX_INPUT_BYTES);
    }

    private static boolean mayExceedLimit(List<Span> spans) {
        return spans.stream().mapToInt(InputSizeCheck::countMaxRows).sum() > MAX_ROWS_WITHIN_LIMIT;
    }

    /** A slice ends within one row after its limit, which is at most the size of a row, so it counts as two. */
    private static int countMaxRows(Span span) {
        return span.end() == null ? 1 : 2;
    }

    private static int countLargeTokens(List<Span> spans) {
        Long2IntOpenHashMap rowCounts = new Long2IntOpenHashMap();
        spans.forEach(span -> rowCounts.addTo(span.getFirstToken(), countMaxRows(span)));
        return (int) rowCounts
                .values()
                .intStream()
                .filter(rowCount -> rowCount > MAX_ROWS_PER_MESSAGE)
                .count();
    }

    @Override
    public void onSuccess(ReadResult result) {
        byteCount.addAndGet(SizeQuery.decodeSize(result.pages()));
        finishRead();
    }

    /** No write has been submitted, so a timeout leaves nothing in doubt. */
    @Override
    public void onFailure(Failure cause) {
        failure.set(cause == Failure.TIMEOUT ? Failure.SLOW_SIZE_CHECK : cause);
        finishRead();
    }

    private void startRound() {
        int endIndex = Math.min(
                spans.size(),
                nextIndex < MAX_UNMEASURED_SPANS && isOptional
                        ? nextIndex + MAX_ROWS_WITHIN_LIMIT
                        : Math.max(MAX_UNMEASURED_SPANS, GROWTH_FACTOR * nextIndex));
        Map<Long, List<Span>> spansByToken = new HashMap<>();
        for (; nextIndex < endIndex && spansByToken.size() < MAX_TOKENS_PER_ROUND; nextIndex++) {
            Span span = spans.get(nextIndex);
            spansByToken
                    .computeIfAbsent(span.getFirstToken(), _ -> new ArrayList<>())
                    .add(span);
        }
        pendingReadCount.set(spansByToken.size());
        for (List<Span> tokenSpans : spansByToken.values()) {
            execution.getDatabase().read(SizeQuery.createSpans(tokenSpans, maxBytes), this);
        }
    }

    private void finishRead() {
        if (pendingReadCount.decrementAndGet() > 0) {
            return;
        }
        Failure cause = failure.get();
        if (byteCount.get() > maxBytes) {
            execution.fail(errorFactory.get());
        } else if (cause != null && !isOptional) {
            execution.fail(CqlException.ofWriteFailure(cause));
        } else if (cause == null && nextIndex < spans.size()) {
            startRound();
        } else {
            continuation.run();
        }
    }
}
