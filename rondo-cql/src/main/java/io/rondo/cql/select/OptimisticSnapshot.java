package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.plan.PeakBytes;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads several tokens at one instant without a transaction, so it blocks nothing and its rows reach no journal. It reads each token,
 * and then each frontier again. If none has risen, every transaction that was committed between the two rounds is in the rows, and no
 * other. See journal/contention.md.
 */
final class OptimisticSnapshot {
    /** Barriers raise frontiers too, so with more tokens an attempt rarely succeeds. */
    private static final int MAX_TOKEN_COUNT = 128;

    private static final int MAX_ATTEMPT_COUNT = 4;

    private final Database database;
    private final Clock clock;
    private final List<Span> spans;
    private final PeakBytes rowBytes;
    private final Callback<ReadResult> callback;
    private final Map<Long, List<Span>> spansByToken;

    /** In the order of the spans. */
    private final List<Long> tokens;

    private final Map<Long, ReadResult> resultsByToken = new HashMap<>();
    private int attemptCount;

    private OptimisticSnapshot(
            Database database, Clock clock, List<Span> spans, PeakBytes rowBytes, Callback<ReadResult> callback) {
        this.rowBytes = rowBytes;
        this.clock = clock;
        this.database = database;
        this.spans = spans;
        this.callback = callback;
        this.spansByToken = spans.stream()
                .collect(Collectors.groupingBy(Span::getFirstToken, LinkedHashMap::new, Collectors.toList()));
        this.tokens = new ArrayList<>(spansByToken.keySet());
    }

    /** As {@link ConsistentReads#readByCommand}, to which it falls back if the tokens keep changing. */
    static void read(
            Database database, Clock clock, List<Span> spans, PeakBytes rowBytes, Callback<ReadResult> callback) {
        OptimisticSnapshot snapshot = new OptimisticSnapshot(database, clock, spans, rowBytes, callback);
        snapshot.readRows(List.copyOf(snapshot.tokens));
    }

    private void readRows(List<Long> staleTokens) {
        if (tokens.size() > MAX_TOKEN_COUNT || ++attemptCount > MAX_ATTEMPT_COUNT) {
            ConsistentReads.readByCommand(database, clock, spans, callback);
            return;
        }
        readTokens(staleTokens, token -> requireNonNull(spansByToken.get(token)), results -> {
            for (int index = 0; index < results.size(); index++) {
                resultsByToken.put(staleTokens.get(index), results.get(index));
            }
            removeExcessTokens(
                    results.size() < staleTokens.size()
                            ? tokens.indexOf(staleTokens.get(results.size()))
                            : tokens.size());
            readTokens(tokens, token -> List.of(Span.ofKey(Keys.getTokenStart(token))), this::validateFrontiers);
        });
    }

    /** Keeps at most the first {@code maxCount} tokens, and none after the one with which the rows reach the size limit. */
    private void removeExcessTokens(int maxCount) {
        int count = 0;
        for (long byteCount = 0; count < maxCount && byteCount < SnapshotReader.MAX_PARTITION_BYTES; count++) {
            byteCount += ParallelReads.countBytes(resultsByToken.get(tokens.get(count)));
        }
        while (tokens.size() > count) {
            resultsByToken.remove(tokens.removeLast());
        }
    }

    private void validateFrontiers(List<ReadResult> current) {
        List<Long> staleTokens = IntStream.range(0, tokens.size())
                .filter(index -> isStale(
                        requireNonNull(resultsByToken.get(tokens.get(index))).frontier(),
                        current.get(index).frontier()))
                .mapToObj(tokens::get)
                .toList();
        if (!staleTokens.isEmpty()) {
            readRows(staleTokens);
            return;
        }
        Map<Long, Iterator<Page>> pagesByToken = new HashMap<>();
        resultsByToken.forEach(
                (token, result) -> pagesByToken.put(token, result.pages().iterator()));
        callback.onSuccess(new ReadResult(
                spans.stream()
                        .takeWhile(span -> pagesByToken
                                .getOrDefault(span.getFirstToken(), Collections.emptyIterator())
                                .hasNext())
                        .map(span -> requireNonNull(pagesByToken.get(span.getFirstToken()))
                                .next())
                        .toList(),
                current.stream()
                        .mapToLong(ReadResult::committedMicros)
                        .map(Timestamp::toClusterMicros)
                        .min()
                        .orElseThrow(),
                current.stream()
                        .mapToLong(ReadResult::observedMicros)
                        .map(Timestamp::toClusterMicros)
                        .max()
                        .orElseThrow()));
    }

    /** Whether a transaction may lie between two reads of one token. */
    static boolean isStale(@Nullable Timestamp earlierFrontier, @Nullable Timestamp currentFrontier) {
        return earlierFrontier == null || currentFrontier == null || currentFrontier.isAfter(earlierFrontier);
    }

    private void readTokens(
            List<Long> selected, Function<Long, List<Span>> getSpans, Consumer<List<ReadResult>> consumer) {
        ParallelReads.run(
                selected.size(),
                SnapshotReader.MAX_PARTITION_BYTES,
                rowBytes,
                (index, next) -> ConsistentReads.readPrefix(
                        database, getSpans.apply(selected.get(index)), SnapshotReader.MAX_PARTITION_BYTES, next),
                Callbacks.then(callback, consumer));
    }
}
