package io.rondo.simulator.ring;

import io.rondo.membership.runtime.ClusterClock;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.ClockGaps.Gap;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that no wall clock has moved a node's cluster time, and that no usable time runs ahead of one that may have started a TTL. */
final class ClusterTimeChecker {
    /** Twice the rate of slewing. */
    private static final int SLEW_DIVISOR = 500;

    /** The longest exchange from which a starting node takes its time. */
    private static final long TOLERANCE_MICROS = 2_000_000;

    /** By how much a cell may expire early. */
    private static final long TTL_TOLERANCE_MICROS = 500_000;

    /** Longer than any run. */
    private static final int TTL_SECONDS = 1_000_000;

    /** The lowest origin of a time that may have started a TTL, on a clock that slews forward at the highest rate. */
    private long minSettledOriginMicros = Long.MAX_VALUE;

    /** A time at which a node may have started a TTL. */
    private record TtlStart(long clusterMicros, long continuousMicros, int storedTtlSeconds) {}

    /** The latest start for each number of known gaps, which is the first that a later gap would shorten. */
    private final Map<Integer, TtlStart> lastStartsByGapCount = new TreeMap<>();

    private List<Gap> longestGaps = List.of();

    /**
     * Outages need not count, so the lower bound is the time of the founding.
     *
     * @param foundingOffsetMicros the error of all wall clocks at the founding
     */
    void checkClock(Machine machine, ClusterClock clock, long foundingOffsetMicros, long elapsedMicros) {
        long countedMicros = clock.getClusterMicros() - Trace.START_WALL_MICROS - foundingOffsetMicros;
        long toleranceMicros = TOLERANCE_MICROS + elapsedMicros / SLEW_DIVISOR;
        if (clock.isTrusted()
                && (countedMicros > elapsedMicros + toleranceMicros || countedMicros < -toleranceMicros)) {
            throw Invariant.CLUSTER_TIME.createViolation(
                    "the cluster time of %s has advanced by %d us in %d us", machine, countedMicros, elapsedMicros);
        }
        if (clock.isConfirmed()) {
            long originMicros = clock.getContinuousMicros() - elapsedMicros - elapsedMicros / SLEW_DIVISOR;
            if (originMicros - TTL_TOLERANCE_MICROS > minSettledOriginMicros) {
                throw Invariant.CLUSTER_TIME.createViolation(
                        "%s may use a time %d us ahead of a settled one",
                        machine, originMicros - minSettledOriginMicros);
            }
            if (clock.isSettled()) {
                minSettledOriginMicros = Math.min(minSettledOriginMicros, originMicros);
            }
            checkGapAgreement(machine, clock.getGaps().gaps());
            checkGapsShortenNoTtl(machine, clock);
        }
    }

    private void checkGapAgreement(Machine machine, List<Gap> gaps) {
        int commonCount = Math.min(gaps.size(), longestGaps.size());
        if (!gaps.subList(0, commonCount).equals(longestGaps.subList(0, commonCount))) {
            throw Invariant.CLUSTER_TIME.createViolation(
                    "%s has the gaps %s, and another node had %s", machine, gaps, longestGaps);
        }
        longestGaps = gaps.size() > commonCount ? gaps : longestGaps;
    }

    private void checkGapsShortenNoTtl(Machine machine, ClusterClock clock) {
        ClockGaps gaps = clock.getGaps();
        long nowMicros = clock.getClusterMicros();
        lastStartsByGapCount.forEach((gapCount, start) -> {
            long expiryMicros = gaps.computeExpiryMicros(start.clusterMicros, start.storedTtlSeconds * 1_000_000L);
            long expectedMicros = TTL_SECONDS * 1_000_000L - (clock.getContinuousMicros() - start.continuousMicros);
            long lostMicros = expectedMicros - (expiryMicros - nowMicros);
            if (gapCount < gaps.gaps().size() && lostMicros > TTL_TOLERANCE_MICROS && clock.isSettled()) {
                throw Invariant.CLUSTER_TIME.createViolation(
                        "the gaps of %s shorten %s by %d us", machine, start, lostMicros);
            }
        });
        if (clock.mayStartTtl()) {
            lastStartsByGapCount.put(
                    gaps.gaps().size(),
                    new TtlStart(
                            nowMicros,
                            clock.getContinuousMicros(),
                            gaps.computeStoredTtlSeconds(TTL_SECONDS, nowMicros)));
        }
    }
}
