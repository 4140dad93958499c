package io.rondo.protocol.txn;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The outcomes of a range whose commit timestamps are at or above {@code from} and below {@code to}. The bounds hold token by token: while a token is
 * stuck, the others advance, and its outcomes of that time follow in a later interval, perhaps from another replica.
 *
 * @param lossEpoch the epoch of the range's last recovery with data loss, or 0. Intervals of different epochs never join.
 * @param to raised to {@code from} where it is lower
 */
public record LogInterval(int range, int lossEpoch, Bound from, Bound to) {
    public static final Comparator<LogInterval> ORDER = Comparator.comparingInt(LogInterval::range)
            .thenComparingInt(LogInterval::lossEpoch)
            .thenComparingLong(LogInterval::fromMicros)
            .thenComparingLong(LogInterval::toMicros);

    /** The {@code part} of the interval of {@code source} that the preceding links of a chain lack. */
    public record Link<T>(T source, LogInterval part) {}

    public LogInterval {
        to = Bound.max(to, from);
    }

    public LogInterval(int range, int lossEpoch, long fromMicros, long toMicros) {
        this(range, lossEpoch, Bound.of(fromMicros), Bound.of(toMicros));
    }

    public static LogInterval readFrom(ByteReader buffer) {
        int range = buffer.readVarint();
        int lossEpoch = buffer.readVarint();
        Bound from = Bound.readExceptions(buffer, buffer.readLong());
        return new LogInterval(
                range, lossEpoch, from, Bound.readExceptions(buffer, from.micros() + buffer.readVarlong()));
    }

    /** Fewer intervals with the same outcomes as {@code intervals}, in {@link #ORDER}. Those with exceptions may still overlap. */
    public static List<LogInterval> joinAll(Stream<LogInterval> intervals) {
        ArrayDeque<LogInterval> remaining = intervals.sorted(ORDER).collect(Collectors.toCollection(ArrayDeque::new));
        List<LogInterval> joined = new ArrayList<>();
        while (!remaining.isEmpty()) {
            LogInterval first = remaining.remove();
            List<Link<LogInterval>> chain = removeChain(
                    first,
                    remaining,
                    Function.identity(),
                    (reached, start) -> reached.covers(start) && start.covers(first.from));
            joined.add(chain.isEmpty() ? first : first.withEnd(chain.getLast().part().to));
        }
        return joined;
    }

    /** The longest intervals without exceptions that {@link #selectChain} covers with {@code intervals}, in {@link #ORDER}. */
    public static List<LogInterval> findCommonRuns(List<LogInterval> intervals) {
        List<LogInterval> candidates = intervals.stream()
                .flatMap(interval -> Stream.concat(
                                Stream.of(interval.from.micros()), interval.from.exceptions().values().stream())
                        .map(micros -> new LogInterval(interval.range, interval.lossEpoch, micros, Long.MAX_VALUE)))
                .sorted(ORDER)
                .distinct()
                .toList();
        List<LogInterval> runs = new ArrayList<>();
        for (LogInterval candidate : candidates) {
            if (runs.isEmpty()
                    || !runs.getLast().hasSameLog(candidate)
                    || runs.getLast().toMicros() < candidate.fromMicros()) {
                List<Link<LogInterval>> chain = candidate.selectChain(intervals, Function.identity());
                long endMicros = chain.isEmpty() ? 0 : chain.getLast().part().to.getLowestMicros();
                if (endMicros > candidate.fromMicros()) {
                    runs.add(candidate.withEnd(Bound.of(endMicros)));
                }
            }
        }
        return runs;
    }

    /** The adjacent parts of {@code sources} that cover this interval from its start, up to its end or the first gap. */
    public <T> List<Link<T>> selectChain(Collection<T> sources, Function<T, LogInterval> intervalGetter) {
        ArrayDeque<T> candidates = sources.stream()
                .filter(source -> hasSameLog(intervalGetter.apply(source)))
                .sorted(Comparator.comparing(intervalGetter, ORDER))
                .collect(Collectors.toCollection(ArrayDeque::new));
        return removeChain(
                        withEnd(from),
                        candidates,
                        intervalGetter,
                        (reached, start) -> reached.covers(Bound.min(start, to)))
                .stream()
                .map(link -> new Link<>(link.source(), link.part().selectBelow(to)))
                .filter(link -> !link.part().isEmpty())
                .toList();
    }

    /**
     * Removes the sorted {@code candidates} that continue or repeat {@code first}.
     *
     * @param joinCheck tests the end of the chain so far and the start of a candidate
     */
    private static <T> List<Link<T>> removeChain(
            LogInterval first,
            ArrayDeque<T> candidates,
            Function<T, LogInterval> intervalGetter,
            BiPredicate<Bound, Bound> joinCheck) {
        List<Link<T>> chain = new ArrayList<>();
        // Bounds are only partially ordered, so a later candidate can be the predecessor of these.
        List<T> deferred = new ArrayList<>();
        Bound reached = first.to;
        while (!candidates.isEmpty()) {
            LogInterval interval = intervalGetter.apply(candidates.element());
            if (!first.hasSameLog(interval) || interval.fromMicros() > reached.getLowestMicros()) {
                break;
            }
            T candidate = candidates.remove();
            if (!joinCheck.test(reached, interval.from)) {
                deferred.add(candidate);
            } else if (!reached.covers(interval.to)) {
                chain.add(new Link<>(candidate, interval.selectFrom(reached)));
                reached = chain.getLast().part().to;
                deferred.reversed().forEach(candidates::addFirst);
                deferred.clear();
            }
        }
        deferred.reversed().forEach(candidates::addFirst);
        return chain;
    }

    public void writeTo(ByteWriter buffer) {
        Bound.writeExceptions(buffer.writeVarint(range).writeVarint(lossEpoch).writeLong(from.micros()), from);
        Bound.writeExceptions(buffer.writeVarint(to.micros() - from.micros()), to);
    }

    /** The lowest start of a token. */
    public long fromMicros() {
        return from.getLowestMicros();
    }

    /** {@link #fromMicros} as a cluster time. */
    public long getFirstClusterMicros() {
        return Timestamp.toClusterMicros(fromMicros());
    }

    /** The highest end of a token. */
    public long toMicros() {
        return to.getHighestMicros();
    }

    public boolean isEmpty() {
        return from.covers(to);
    }

    public boolean contains(long token, long micros) {
        return from.getMicros(token) <= micros && micros < to.getMicros(token);
    }

    /** Whether {@code other} is of the same range and loss epoch, so that equal timestamps mean equal transactions. */
    public boolean hasSameLog(LogInterval other) {
        return range == other.range && lossEpoch == other.lossEpoch;
    }

    /** The part at or above {@code bound}, which may be empty. */
    public LogInterval selectFrom(Bound bound) {
        return new LogInterval(range, lossEpoch, Bound.max(from, bound), to);
    }

    /** The part below {@code bound}, which may be empty. */
    public LogInterval selectBelow(Bound bound) {
        return withEnd(Bound.min(to, bound));
    }

    public LogInterval withEnd(Bound bound) {
        return new LogInterval(range, lossEpoch, from, bound);
    }
}
