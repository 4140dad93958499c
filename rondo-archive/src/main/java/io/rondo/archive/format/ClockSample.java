package io.rondo.archive.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** From {@code clusterMicros} until the next sample, the date is cluster time plus {@code offsetMicros}. */
public record ClockSample(long clusterMicros, long offsetMicros) {
    public static final Comparator<ClockSample> ORDER =
            Comparator.comparingLong(ClockSample::clusterMicros).thenComparingLong(ClockSample::offsetMicros);

    /** Offsets are truncated to multiples of this, because a smaller one is the noise of its estimate. */
    private static final long RESOLUTION_MICROS = 10_000;

    /** A node repeats its offset once in each such period, which ends the effect of another node's wrong one. */
    private static final long PERIOD_MICROS = 600_000_000;

    /**
     * Sorts and truncates the {@code samples} of one stream, and omits those that repeat their predecessor. The result is the same if that was done
     * to consecutive parts of them before, so merging segments changes no date.
     */
    public static List<ClockSample> selectChanges(Stream<ClockSample> samples) {
        List<ClockSample> changes = new ArrayList<>();
        samples.map(sample -> new ClockSample(
                        sample.clusterMicros, sample.offsetMicros / RESOLUTION_MICROS * RESOLUTION_MICROS))
                .sorted(ORDER)
                .forEachOrdered(sample -> {
                    if (changes.isEmpty()
                            || sample.offsetMicros != changes.getLast().offsetMicros
                            || sample.clusterMicros / PERIOD_MICROS
                                    != changes.getLast().clusterMicros / PERIOD_MICROS) {
                        changes.add(sample);
                    }
                });
        return changes;
    }
}
