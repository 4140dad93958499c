package io.rondo.cql.select;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.row.Partition;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayDeque;
import java.util.List;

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

    private final PartitionSnapshot snapshot;

    SnapshotStream(Execution execution, BoundQuery query, List<Span> selectedSpans) {
        this.execution = execution;
        builder = ResultBuilder.take(query);
        selectedSpans.forEach(span ->
                spans.add(PartitionSpans.limit(span, query.query().isReversed(), Span.UNLIMITED, Span.UNLIMITED)));
        snapshot = new PartitionSnapshot(
                execution.getDatabase(), Partition.ofKey(spans.getFirst().start()));
        deadlineMicros = execution.getClock().getMonotonicMicros() + ScanReader.TIMEOUT_MICROS;
    }

    void start() {
        execution.getMemoryMeter().reserveReadBytes((long) CHUNK_BYTES + builder.getMaxResultBytes(), this::readChunk);
    }

    @Override
    public void onSuccess(ReadResult chunk) {
        execution.getCostMeter().addCost(Costs.estimateFetch(chunk.pages()) / SnapshotReader.LARGE_FETCH_COST_DIVISOR);
        execution.getCostMeter().runAtLowPriority(() -> consumeChunk(chunk));
    }

    @Override
    public void onFailure(Failure failure) {
        snapshot.close();
        execution.fail(CqlException.ofReadFailure(failure));
    }

    private void readChunk() {
        if (execution.getCaller().isCancelled() || execution.getClock().getMonotonicMicros() > deadlineMicros) {
            onFailure(Failure.TIMEOUT);
            return;
        }
        execution.getCostMeter().expectCost(Costs.estimateLookups(1));
        snapshot.readChunk(List.copyOf(spans), CHUNK_BYTES, this);
    }

    private void consumeChunk(ReadResult chunk) {
        boolean needsChunk = false;
        try {
            boolean isExhausted = chunk.pages().stream().allMatch(page -> addPage(page, chunk)) && spans.isEmpty();
            needsChunk = !isExhausted && !builder.isFull();
            if (!needsChunk) {
                execution.complete(builder.build(isExhausted));
            }
        } catch (CqlException e) {
            execution.fail(e);
        } finally {
            if (!needsChunk) {
                snapshot.close();
            }
        }
        if (needsChunk) {
            readChunk();
        }
    }

    /** Adds the next rows of the first of {@link #spans}, or returns false if the result became full before their end. */
    private boolean addPage(Page page, ReadResult chunk) {
        for (Row row : page.rows()) {
            if (!builder.add(row, chunk)) {
                return false;
            }
        }
        Span remainder = spans.removeFirst().findRemainder(page);
        if (remainder != null && !builder.isPartitionComplete(remainder.start())) {
            spans.addFirst(remainder);
        }
        return true;
    }
}
