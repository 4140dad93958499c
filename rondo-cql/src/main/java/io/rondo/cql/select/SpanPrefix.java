package io.rondo.cql.select;

import io.rondo.cql.plan.PeakBytes;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.SizeQuery;
import io.rondo.protocol.row.Span;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** Measures the tokens of a snapshot in order, until their rows exceed a limit. Only those are then read. */
final class SpanPrefix {
    /** Each token may load a row of the largest size. */
    private static final int MAX_TOKENS_PER_ROUND = 128;

    private static final int GROWTH_FACTOR = 4;

    private final Database database;
    private final List<List<Span>> tokenSpans;
    private final int maxBytes;
    private final Callback<SpanPrefix> callback;
    private int tokenCount;
    private int spanCount;
    private long byteCount;

    /** @param spans those of a token are adjacent */
    SpanPrefix(Database database, List<Span> spans, int maxBytes, Callback<SpanPrefix> callback) {
        this.database = database;
        this.tokenSpans = List.copyOf(spans.stream()
                .collect(Collectors.groupingBy(Span::getFirstToken, LinkedHashMap::new, Collectors.toList()))
                .values());
        this.maxBytes = maxBytes;
        this.callback = callback;
    }

    int getSpanCount() {
        return spanCount;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Measures up to {@code roundSize} tokens at once, and more in each later round. */
    void measureTokens(int roundSize) {
        int startIndex = tokenCount;
        ParallelReads.run(
                Math.min(roundSize, tokenSpans.size() - startIndex),
                maxBytes,
                new PeakBytes(_ -> {}),
                (index, next) ->
                        database.read(SizeQuery.createSpans(tokenSpans.get(startIndex + index), maxBytes), next),
                Callbacks.then(callback, this::addSizes));
    }

    private void addSizes(List<ReadResult> results) {
        for (ReadResult result : results) {
            byteCount += SizeQuery.decodeSize(result.pages());
            spanCount += tokenSpans.get(tokenCount++).size();
            if (byteCount > maxBytes || tokenCount == tokenSpans.size()) {
                callback.onSuccess(this);
                return;
            }
        }
        measureTokens(Math.min(MAX_TOKENS_PER_ROUND, GROWTH_FACTOR * results.size()));
    }
}
