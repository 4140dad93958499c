package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.SnapshotQuery;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes a page of one partition that needs more rows than a fetch should hold, such as an aggregate. A replica keeps a snapshot of
 * the partition, which is read in chunks while writes go on.
 */
final class SnapshotStream implements Callback<ReadResult> {
    private static final int CHUNK_BYTES = 2 << 20;

    private final Execution execution;
    private final ResultBuilder builder;

    /** The unread spans, in result order. */
    private final ArrayDeque<Span> spans = new ArrayDeque<>();

    private final long deadlineMicros;

    /** Has the handle and the time of the snapshot. */
    private @Nullable ReadResult openResult;

    SnapshotStream(Execution execution, BoundQuery query, List<Span> selectedSpans) {
        this.execution = execution;
        builder = ResultBuilder.take(query);
        selectedSpans.forEach(span ->
                spans.add(PartitionSpans.limit(span, query.query().isReversed(), Span.UNLIMITED, Span.UNLIMITED)));
        deadlineMicros = execution.getClock().getMonotonicMicros() + ScanReader.TIMEOUT_MICROS;
    }

    void start() {
        Span interval = Partition.ofKey(spans.getFirst().start()).getSpan(Slice.WHOLE_PARTITION);
        execution
                .getMemoryMeter()
                .reserveReadBytes(
                        (long) CHUNK_BYTES + builder.getMaxResultBytes(),
                        () -> execution
                                .getDatabase()
                                .read(SnapshotQuery.encodeOpen(interval), Callbacks.then(this, result -> {
                                    openResult = result;
                                    readChunk();
                                })));
    }

    @Override
    public void onSuccess(ReadResult chunk) {
        execution.getCostMeter().addCost(Costs.estimateFetch(chunk.pages()) / SnapshotReader.LARGE_FETCH_COST_DIVISOR);
        execution.getCostMeter().runAtLowPriority(() -> consumeChunk(chunk.pages()));
    }

    @Override
    public void onFailure(Failure failure) {
        closeSnapshot();
        execution.fail(CqlException.ofReadFailure(failure));
    }

    private void readChunk() {
        if (execution.getCaller().isCancelled() || execution.getClock().getMonotonicMicros() > deadlineMicros) {
            onFailure(Failure.TIMEOUT);
            return;
        }
        byte[] handle = SnapshotQuery.decodeHandle(requireNonNull(openResult));
        execution.getCostMeter().expectCost(Costs.estimateLookups(1));
        execution.getDatabase().read(SnapshotQuery.encodeRead(handle, List.copyOf(spans), CHUNK_BYTES), this);
    }

    private void consumeChunk(List<Page> pages) {
        boolean needsChunk = false;
        try {
            boolean isExhausted = pages.stream().allMatch(this::addPage) && spans.isEmpty();
            needsChunk = !isExhausted && !builder.isFull();
            if (!needsChunk) {
                execution.complete(builder.build(isExhausted));
            }
        } catch (CqlException e) {
            execution.fail(e);
        } finally {
            if (!needsChunk) {
                closeSnapshot();
            }
        }
        if (needsChunk) {
            readChunk();
        }
    }

    /** Adds the next rows of the first of {@link #spans}, or returns false if the result became full before their end. */
    private boolean addPage(Page page) {
        for (Row row : page.rows()) {
            if (!builder.add(row, requireNonNull(openResult))) {
                return false;
            }
        }
        Span remainder = spans.removeFirst().findRemainder(page);
        if (remainder != null && !builder.isPartitionComplete(remainder.start())) {
            spans.addFirst(remainder);
        }
        return true;
    }

    /** If this fails, the snapshot expires. */
    private void closeSnapshot() {
        if (openResult != null) {
            execution
                    .getDatabase()
                    .read(SnapshotQuery.encodeClose(SnapshotQuery.decodeHandle(openResult)), Callbacks.ignore());
        }
    }
}
