package io.rondo.protocol.archive;

import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.protocol.txn.TokenOutcome;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The result of one read of an engine's journal.
 *
 * @param outcomes all outcomes of {@code intervals}, in any order, and perhaps repeated and further ones
 * @param isTruncated whether further intervals are due
 */
public record LogBatch(List<LogInterval> intervals, List<TokenOutcome> outcomes, boolean isTruncated) {
    static final LogBatch EMPTY = new LogBatch(List.of(), List.of(), false);

    private static final Comparator<TokenOutcome> ORDER = Comparator.comparingLong(TokenOutcome::micros)
            .thenComparing(TokenOutcome::getTimestamp)
            .thenComparingLong(TokenOutcome::token);

    /** One slice for each interval, which is the same on every replica. It sorts, so the host calls it off the event loop. */
    public List<LogSlice> toSlices(Ranges ranges) {
        Int2ObjectMap<List<TokenOutcome>> outcomesByRange = new Int2ObjectOpenHashMap<>();
        for (TokenOutcome outcome : outcomes) {
            if (!outcome.effect().writes().isEmpty()) {
                outcomesByRange
                        .computeIfAbsent(ranges.getRange(outcome.token()), _ -> new ArrayList<>())
                        .add(outcome);
            }
        }
        outcomesByRange.values().forEach(list -> list.sort(ORDER));
        return intervals.stream()
                .map(interval -> createSlice(interval, outcomesByRange.getOrDefault(interval.range(), List.of())))
                .toList();
    }

    private static LogSlice createSlice(LogInterval interval, List<TokenOutcome> sortedOutcomes) {
        List<LogEntry> entries = new ArrayList<>();
        TokenOutcome previous = null;
        for (TokenOutcome outcome : sortedOutcomes) {
            if (interval.contains(outcome.token(), outcome.micros())
                    && (previous == null || ORDER.compare(previous, outcome) != 0)) {
                entries.add(new LogEntry(
                        outcome.getTimestamp(),
                        outcome.effect().writes(),
                        outcome.effect().changes()));
            }
            previous = outcome;
        }
        return new LogSlice(interval, entries);
    }
}
