package io.rondo.server.backup;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The body of {@code POST /admin/backup/resume}. It is compact because writes wait while it is sent to every node.
 *
 * @param rangesByPoint for each point, the bytes of the {@link BitSet} of its data ranges; empty to cancel the hold
 */
public record ResumeRequest(long holdId, Map<Long, byte[]> rangesByPoint) {
    /** {@code pointMicros} is indexed by range. */
    public static ResumeRequest fromPoints(long holdId, long[] pointMicros) {
        Map<Long, BitSet> rangesByPoint = new HashMap<>();
        for (int range = 0; range < pointMicros.length; range++) {
            rangesByPoint.computeIfAbsent(pointMicros[range], _ -> new BitSet()).set(range);
        }
        return new ResumeRequest(
                holdId,
                rangesByPoint.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().toByteArray())));
    }

    /** @throws IllegalArgumentException unless exactly the ranges below {@code rangeCount} have a point */
    long[] toPoints(int rangeCount) {
        long[] pointMicros = new long[rangeCount];
        BitSet allRanges = new BitSet();
        rangesByPoint.forEach((micros, bytes) -> {
            BitSet ranges = BitSet.valueOf(bytes);
            allRanges.or(ranges);
            ranges.get(0, rangeCount).stream().forEach(range -> pointMicros[range] = micros);
        });
        if (allRanges.length() != rangeCount || allRanges.cardinality() != rangeCount) {
            throw new IllegalArgumentException(
                    "ranges_by_point must contain exactly the ranges 0 to " + (rangeCount - 1));
        }
        return pointMicros;
    }
}
