package io.rondo.simulator.ring;

import io.rondo.membership.runtime.ClusterClock;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;

/** Checks that no wall clock has moved a node's cluster time, and that no usable time runs ahead of one that may have started a TTL. */
final class ClusterTimeChecker {
    /** Twice the rate of slewing. */
    private static final int SLEW_DIVISOR = 500;

    /** The longest exchange from which a starting node takes its time. */
    private static final long TOLERANCE_MICROS = 2_000_000;

    /** By how much a cell may expire early. */
    private static final long TTL_TOLERANCE_MICROS = 500_000;

    /** The lowest origin of a time that may have started a TTL, on a clock that slews forward at the highest rate. */
    private long minSettledOriginMicros = Long.MAX_VALUE;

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
        }
    }
}
