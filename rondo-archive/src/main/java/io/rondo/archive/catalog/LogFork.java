package io.rondo.archive.catalog;

import io.rondo.archive.format.ClockSample;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.LogInterval;
import io.rondo.protocol.txn.Timestamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A recovery with data loss whose survivors lacked the end of the archived log. The log then has two branches for the same cluster times: the
 * <em>abandoned</em> one of the lost nodes, and the current one. If the survivors have set cluster time back, both have writes at those times.
 */
public final class LogFork {
    /** The segments of the current branch, and the forks that they have passed, oldest first. */
    record History(List<Segment> segments, List<LogFork> forks) {}

    private final int lossEpoch;
    private final Map<Integer, Long> startsByRange;
    private final List<Segment> segments;
    private final long startMicros;
    private final Set<String> abandonedStreams;

    /** @param startsByRange the timestamp at which the log of each recovered range starts in {@code lossEpoch} */
    private LogFork(int lossEpoch, Map<Integer, Long> startsByRange, List<Segment> segments) {
        this.lossEpoch = lossEpoch;
        this.startsByRange = startsByRange;
        this.segments = segments;
        this.startMicros = streamStarts().min().orElseThrow();
        this.abandonedStreams = selectStreams(interval ->
                isSuperseded(interval) && interval.toMicros() > startsByRange.getOrDefault(interval.range(), 0L));
    }

    static History findHistory(List<Segment> listed) {
        SortedMap<Integer, Map<Integer, Long>> startsByEpoch = listed.stream()
                .filter(Segment::hasLossEpoch)
                .flatMap(segment -> segment.intervals().stream())
                .filter(interval -> interval.lossEpoch() > 0)
                .collect(Collectors.groupingBy(
                        LogInterval::lossEpoch,
                        TreeMap::new,
                        Collectors.toMap(LogInterval::range, LogInterval::fromMicros, Math::min)));
        List<Segment> current = listed;
        List<LogFork> forks = new ArrayList<>();
        for (Map.Entry<Integer, Map<Integer, Long>> epoch : startsByEpoch.entrySet()) {
            LogFork fork = new LogFork(epoch.getKey(), epoch.getValue(), current);
            if (!fork.abandonedStreams.isEmpty()) {
                forks.add(fork);
                current = fork.selectCurrentBranch();
            }
        }
        return new History(current, forks);
    }

    /** Whether a reader is on the abandoned branch, if it has reached {@code micros} in the loss epochs up to {@code readEpoch}. */
    public boolean isAbandoned(long micros, int readEpoch) {
        return readEpoch < lossEpoch && micros > getCommonEndMicros() && micros <= findAbandonedEndMicros();
    }

    public boolean hasRange(int range) {
        return startsByRange.containsKey(range);
    }

    public int getLossEpoch() {
        return lossEpoch;
    }

    /** The last point that both branches share. */
    public long getCommonEndMicros() {
        return startMicros - 2;
    }

    /**
     * The gap of a reader at {@code micros} of the abandoned branch. It resumes at the same date, so that it repeats no change of another range.
     *
     * @param calendar that of the current branch
     */
    public LogView.Gap findGap(long micros, CalendarMap calendar) {
        long resumptionMicros =
                calendar.toClusterMicros(createAbandonedCalendar().toInstant(micros));
        return new LogView.Gap(
                Collections.min(startsByRange.keySet()), streamStarts().reduce(resumptionMicros, Math::max));
    }

    boolean isAbandoned(Base base) {
        return isSuperseded(base.interval()) && base.getFirstPointMicros() > getCommonEndMicros();
    }

    /** The log up to the loss. */
    List<Segment> selectAbandonedBranch() {
        Set<String> laterStreams = findLaterStreams();
        long firstSampleMicros = findFirstAbandonedSampleMicros();
        return segments.stream()
                .map(segment -> segment.withContents(
                        segment.intervals().stream()
                                .filter(interval -> interval.lossEpoch() < lossEpoch)
                                .map(interval ->
                                        laterStreams.contains(segment.key().stream()) ? cutAtFork(interval) : interval),
                        segment.clockSamples().stream()
                                .filter(sample ->
                                        hasAbandonedStream(segment) || sample.clusterMicros() < firstSampleMicros)))
                .toList();
    }

    /**
     * The dates come from the lost nodes up to the fork, and from the survivors while the branches overlap. If cluster time has gone back, all dates of
     * the abandoned branch give the one microsecond between the two logs, which no reader can pass silently.
     */
    private List<Segment> selectCurrentBranch() {
        Set<String> survivorStreams = selectStreams(interval -> interval.lossEpoch() == lossEpoch);
        long endCalendarMicros = findAbandonedEndCalendarMicros();
        // A node that has just booted may not know the date yet.
        List<ClockSample> survivorSamples = segments.stream()
                .filter(segment -> survivorStreams.contains(segment.key().stream()))
                .flatMap(segment -> segment.clockSamples().stream())
                .sorted(ClockSample.ORDER)
                .toList();
        ClockSample firstSample = survivorSamples.stream()
                .filter(sample -> sample.clusterMicros() + sample.offsetMicros() > endCalendarMicros)
                .findFirst()
                .orElse(survivorSamples.getLast());
        ClockSample forkSample = new ClockSample(startMicros - 1, firstSample.offsetMicros());
        Window beforeFork = new Window(findFirstAbandonedSampleMicros(), startMicros - 1);
        Window afterFork = new Window(startMicros - 1, findAbandonedEndMicros());
        return segments.stream()
                .map(segment -> {
                    boolean isSurvivor = survivorStreams.contains(segment.key().stream());
                    boolean isLost = hasAbandonedStream(segment);
                    Stream<ClockSample> samples = segment.clockSamples().stream()
                            .filter(sample -> isLost || !beforeFork.contains(sample.clusterMicros()))
                            .filter(sample -> (isSurvivor && sample.clusterMicros() >= firstSample.clusterMicros())
                                    || !afterFork.contains(sample.clusterMicros()));
                    return segment.withContents(
                            segment.intervals().stream()
                                    .map(interval -> isSuperseded(interval) ? cutAtFork(interval) : interval),
                            isSurvivor ? Stream.concat(samples, Stream.of(forkSample)) : samples);
                })
                .toList();
    }

    /** The runs of nodes that have begun at a date after the end of the abandoned branch. Only a node that starts can set its cluster time back. */
    private Set<String> findLaterStreams() {
        long endCalendarMicros = findAbandonedEndCalendarMicros();
        Set<String> streams =
                segments.stream().map(segment -> segment.key().stream()).collect(Collectors.toCollection(HashSet::new));
        segments.stream()
                .filter(segment -> segment.clockSamples().stream()
                        .anyMatch(sample -> sample.clusterMicros() + sample.offsetMicros() <= endCalendarMicros))
                .forEach(segment -> streams.remove(segment.key().stream()));
        streams.removeAll(abandonedStreams);
        return streams;
    }

    /** The highest cluster time of an interval or a clock sample of the lost nodes. */
    private long findAbandonedEndMicros() {
        return streamAbandonedSegments()
                .mapToLong(segment -> segment.clockSamples().stream()
                        .mapToLong(ClockSample::clusterMicros)
                        .reduce(segment.endMicros(), Math::max))
                .max()
                .orElseThrow();
    }

    private long findAbandonedEndCalendarMicros() {
        return createAbandonedCalendar().toCalendarMicros(findAbandonedEndMicros());
    }

    private CalendarMap createAbandonedCalendar() {
        return CalendarMap.fromSegments(streamAbandonedSegments().toList());
    }

    /** The timestamps of a rebased range have an offset. An interval before the rebase may be ahead of the fork, and stays whole. */
    private LogInterval cutAtFork(LogInterval interval) {
        long highestMicros = Math.max(interval.toMicros(), startsByRange.getOrDefault(interval.range(), 0L));
        return interval.selectBelow(
                Bound.of(getCommonEndMicros() + highestMicros - Timestamp.toClusterMicros(highestMicros)));
    }

    private long findFirstAbandonedSampleMicros() {
        return streamAbandonedSegments()
                .flatMap(segment -> segment.clockSamples().stream())
                .mapToLong(ClockSample::clusterMicros)
                .reduce(startMicros - 1, Math::min);
    }

    private boolean isSuperseded(LogInterval interval) {
        return interval.lossEpoch() < lossEpoch && startsByRange.containsKey(interval.range());
    }

    private boolean hasAbandonedStream(Segment segment) {
        return abandonedStreams.contains(segment.key().stream());
    }

    private Stream<Segment> streamAbandonedSegments() {
        return segments.stream().filter(this::hasAbandonedStream);
    }

    private LongStream streamStarts() {
        return startsByRange.values().stream().mapToLong(Timestamp::toClusterMicros);
    }

    private Set<String> selectStreams(Predicate<LogInterval> filter) {
        return segments.stream()
                .filter(segment -> segment.intervals().stream().anyMatch(filter))
                .map(segment -> segment.key().stream())
                .collect(Collectors.toSet());
    }
}
