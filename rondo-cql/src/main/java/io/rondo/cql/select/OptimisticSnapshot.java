package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Timestamp;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
    private final List<Span> spans;
    private final Callback<ReadResult> callback;
    private final Map<Long, List<Span>> spansByToken;
    private final List<Long> tokens;
    private final Map<Long, ReadResult> resultsByToken = new HashMap<>();
    private int attemptCount;

    private OptimisticSnapshot(Database database, List<Span> spans, Callback<ReadResult> callback) {
        this.database = database;
        this.spans = spans;
        this.callback = callback;
        this.spansByToken = spans.stream().collect(Collectors.groupingBy(Span::getFirstToken));
        this.tokens = List.copyOf(spansByToken.keySet());
    }

    /** As {@link ConsistentReads#readByCommand}, to which it falls back if the tokens keep changing. */
    static void read(Database database, List<Span> spans, Callback<ReadResult> callback) {
        OptimisticSnapshot snapshot = new OptimisticSnapshot(database, spans, callback);
        snapshot.readRows(snapshot.tokens);
    }

    private void readRows(List<Long> staleTokens) {
        if (tokens.size() > MAX_TOKEN_COUNT || ++attemptCount > MAX_ATTEMPT_COUNT) {
            ConsistentReads.readByCommand(database, spans, callback);
            return;
        }
        readTokens(staleTokens, token -> requireNonNull(spansByToken.get(token)), results -> {
            for (int index = 0; index < results.size(); index++) {
                resultsByToken.put(staleTokens.get(index), results.get(index));
            }
            readTokens(tokens, token -> List.of(Span.ofKey(Keys.getTokenStart(token))), this::validateFrontiers);
        });
    }

    private void validateFrontiers(List<ReadResult> current) {
        List<Long> staleTokens = IntStream.range(0, tokens.size())
                .filter(index -> isStale(requireNonNull(resultsByToken.get(tokens.get(index))), current.get(index)))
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

    private static boolean isStale(ReadResult earlier, ReadResult current) {
        Timestamp earlierFrontier = earlier.frontier();
        Timestamp currentFrontier = current.frontier();
        return earlierFrontier == null || currentFrontier == null || currentFrontier.isAfter(earlierFrontier);
    }

    private void readTokens(
            List<Long> selected, Function<Long, List<Span>> getSpans, Consumer<List<ReadResult>> consumer) {
        List<Callback<ReadResult>> callbacks = Callbacks.join(selected.size(), Callbacks.then(callback, consumer));
        for (int index = 0; index < selected.size(); index++) {
            database.read(getSpans.apply(selected.get(index)), callbacks.get(index));
        }
    }
}
