package io.rondo.protocol.read;

import io.rondo.protocol.admission.AdmissionController;
import io.rondo.protocol.api.BoundedQuery;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.replica.RowDamage;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the reads of one token that arrive in one loop iteration. They share a probe, a wait and, if their spans are
 * equal, the rows. The probe leaves after the last of them has arrived, so each is linearizable. An iteration grows with
 * the backlog, so a hot token's reads become cheaper when its loop falls behind.
 */
public final class ReadBatcher {
    private static final int MAX_BATCH_READS = 32;

    /** The reads beyond this size start again, each by itself. */
    private static final int MAX_BATCH_BYTES = 8 << 20;

    /** A read of one span, with the {@code count - 1} earlier ones of its batch and the latest deadline among them. */
    private record Request(
            List<Span> spans,
            Callback<ReadResult> callback,
            @Nullable Request previous,
            int count,
            long deadlineMicros) {}

    private final AdmissionController admission;
    private final Scheduler scheduler;
    private final Observer observer;
    private final ReplicaState state;
    private final Reader reader;
    private final RowDamage rowDamage;
    private final Long2ObjectLinkedOpenHashMap<Request> lastRequests = new Long2ObjectLinkedOpenHashMap<>();
    private final Runnable startTask = this::startBatches;

    /** The unanswered reads in batches. The reader limits only its own reads, each of which can be a batch. */
    private int batchedCount;

    public ReadBatcher(
            AdmissionController admission,
            Scheduler scheduler,
            Observer observer,
            ReplicaState state,
            Reader reader,
            RowDamage rowDamage) {
        this.rowDamage = rowDamage;
        this.admission = admission;
        this.scheduler = scheduler;
        this.observer = observer;
        this.state = state;
        this.reader = reader;
    }

    public void read(List<Span> spans, long deadlineMicros, Callback<ReadResult> callback) {
        long token = spans.getFirst().getFirstToken();
        // A forwarded read is not merged, because its result has to fit one message.
        if (spans.size() > 1
                || spans.getFirst().getLastToken() != token
                || state.findRangeOfToken(token) == null
                || rowDamage.isAnyDamaged(spans)) {
            reader.read(spans, deadlineMicros, callback);
            return;
        }
        if (lastRequests.isEmpty()) {
            scheduler.defer(startTask);
        }
        Request previous = lastRequests.get(token);
        Request request = previous == null
                ? new Request(spans, callback, null, 1, deadlineMicros)
                : new Request(
                        spans,
                        callback,
                        previous,
                        previous.count() + 1,
                        Math.max(deadlineMicros, previous.deadlineMicros()));
        if (request.count() < MAX_BATCH_READS) {
            lastRequests.put(token, request);
        } else {
            lastRequests.remove(token);
            startBatch(request);
        }
    }

    private void startBatches() {
        while (!lastRequests.isEmpty()) {
            startBatch(lastRequests.removeFirst());
        }
    }

    private void startBatch(Request last) {
        if (last.count() == 1) {
            reader.read(last.spans(), last.deadlineMicros(), last.callback());
            return;
        }
        Batch batch = new Batch(last);
        batchedCount += last.count();
        if (admission.tryAccept(batchedCount - 1, batch)) {
            observer.onEvent(Event.READ_MERGED, last.count() - 1);
            List<Span> spans = batch.distinctSpans;
            reader.read(
                    spans.size() == 1 ? spans : new BoundedQuery(spans, MAX_BATCH_BYTES, false).encodeSpans(),
                    last.deadlineMicros(),
                    batch);
        }
    }

    private final class Batch implements Callback<ReadResult> {
        final List<Span> distinctSpans = new ArrayList<>();
        final List<Callback<ReadResult>> callbacks = new ArrayList<>();

        /** For each callback, the index of its span. */
        final int[] spanIndexes;

        Batch(Request last) {
            spanIndexes = new int[last.count()];
            for (Request request = last; request != null; request = request.previous()) {
                spanIndexes[callbacks.size()] = addSpan(request.spans().getFirst());
                callbacks.add(request.callback());
            }
        }

        @Override
        public void onSuccess(ReadResult result) {
            batchedCount -= callbacks.size();
            for (int index = 0; index < callbacks.size(); index++) {
                if (spanIndexes[index] >= result.pages().size()) {
                    reader.read(List.of(distinctSpans.get(spanIndexes[index])), callbacks.get(index));
                    continue;
                }
                callbacks
                        .get(index)
                        .onSuccess(new ReadResult(
                                List.of(result.pages().get(spanIndexes[index])),
                                result.committedMicros(),
                                result.observedMicros(),
                                result.frontier()));
            }
        }

        /** If the batch has found damage, the reads of intact rows start again. */
        @Override
        public void onFailure(Failure failure) {
            batchedCount -= callbacks.size();
            boolean hasDamage = rowDamage.isAnyDamaged(distinctSpans);
            for (int index = 0; index < callbacks.size(); index++) {
                List<Span> spans = List.of(distinctSpans.get(spanIndexes[index]));
                if (hasDamage && !rowDamage.isAnyDamaged(spans)) {
                    reader.read(spans, callbacks.get(index));
                } else {
                    callbacks.get(index).onFailure(failure);
                }
            }
        }

        private int addSpan(Span span) {
            for (int index = 0; index < distinctSpans.size(); index++) {
                Span other = distinctSpans.get(index);
                if (Arrays.equals(other.start(), span.start()) && Span.EXTENT_ORDER.compare(other, span) == 0) {
                    return index;
                }
            }
            distinctSpans.add(span);
            return distinctSpans.size() - 1;
        }
    }
}
