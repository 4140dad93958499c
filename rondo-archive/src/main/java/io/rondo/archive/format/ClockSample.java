package io.rondo.archive.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** From {@code clusterMicros} until the next sample, the date is cluster time plus {@code offsetMicros}. */
public record ClockSample(long clusterMicros, long offsetMicros) {
    /** A smaller change of the offset is the noise of its estimate. */
    private static final long RESOLUTION_MICROS = 10_000;

    /** Sorts {@code samples}, and omits those that repeat the offset of their predecessor. */
    public static List<ClockSample> selectChanges(Stream<ClockSample> samples) {
        List<ClockSample> changes = new ArrayList<>();
        samples.sorted(Comparator.comparingLong(ClockSample::clusterMicros)).forEachOrdered(sample -> {
            if (changes.isEmpty()
                    || Math.abs(sample.offsetMicros - changes.getLast().offsetMicros) > RESOLUTION_MICROS) {
                changes.add(sample);
            }
        });
        return changes;
    }
}
