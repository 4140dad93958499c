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

    /** With truncated offsets, whether a sample is a change depends only on its predecessor. Release 0.7.0 stored exact ones. */
    public static ClockSample createTruncated(long clusterMicros, long offsetMicros) {
        return new ClockSample(clusterMicros, offsetMicros / RESOLUTION_MICROS * RESOLUTION_MICROS);
    }

    /** Sorts {@code samples}, and omits those that repeat the offset of their predecessor. */
    public static List<ClockSample> selectChanges(Stream<ClockSample> samples) {
        return selectChanges(samples, Long.MAX_VALUE);
    }

    /** The same for one stream, with the first sample of each period. Applying it to consecutive parts first, as a merge does, gives the same result. */
    public static List<ClockSample> selectStreamChanges(Stream<ClockSample> samples) {
        return selectChanges(samples, PERIOD_MICROS);
    }

    private static List<ClockSample> selectChanges(Stream<ClockSample> samples, long periodMicros) {
        List<ClockSample> changes = new ArrayList<>();
        samples.sorted(ORDER).forEachOrdered(sample -> {
            if (changes.isEmpty()
                    || Math.abs(sample.offsetMicros - changes.getLast().offsetMicros) >= RESOLUTION_MICROS
                    || sample.clusterMicros / periodMicros != changes.getLast().clusterMicros / periodMicros) {
                changes.add(sample);
            }
        });
        return changes;
    }
}
