package io.rondo.protocol.backup;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Chooses each range's point. Normally all get the same one. Wrong clocks may have left the timestamps of some ranges far in
 * the future, and raising the others to such a point would expire their cells, so each group of close bounds gets its own.
 */
public final class BackupPoints {
    private BackupPoints() {}

    /**
     * Returns the points by range, or empty if an undecided transaction could commit between the points of two of its ranges.
     *
     * @param minMicros the lowest permitted point of each data range
     * @param reports from at least one replica in every majority of every range
     */
    public static Optional<long[]> choosePoints(long[] minMicros, List<HoldReport> reports) {
        long[] boundMicros = minMicros.clone();
        for (HoldReport report : reports) {
            report.boundMicrosByRange()
                    .forEach((range, micros) -> boundMicros[range] = Math.max(boundMicros[range], micros));
        }
        NavigableSet<Long> groupPoints = new TreeSet<>();
        for (long micros : Arrays.stream(boundMicros).sorted().boxed().toList().reversed()) {
            if (groupPoints.isEmpty() || micros < groupPoints.first() - BackupSource.MAX_POINT_LEAD_MICROS) {
                groupPoints.add(micros);
            }
        }
        long[] pointMicros = Arrays.stream(boundMicros)
                .map(micros -> requireNonNull(groupPoints.ceiling(micros)))
                .toArray();
        boolean isAtomic = reports.stream()
                .flatMap(report -> report.undecidedRanges().stream())
                .allMatch(ranges ->
                        ranges.stream().allMatch(range -> pointMicros[range] == pointMicros[ranges.getFirst()]));
        return isAtomic ? Optional.of(pointMicros) : Optional.empty();
    }
}
