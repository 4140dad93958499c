package io.rondo.membership.clock;

import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import java.util.List;

/** Derives calendar time from the wall clocks, and warns if this node's is wrong. */
final class CalendarEstimator {
    private static final long WARNING_OFFSET_MICROS = 100_000;
    private static final long UNANIMITY_MICROS = 1_000_000;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;
    private boolean isWallClockWrong;

    CalendarEstimator(Context context, Samples samples) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
    }

    /**
     * Takes the median of the zones. A zone that agrees with cluster time, or else with the calendar time so far, has not jumped,
     * and outweighs any number of zones that have.
     */
    void updateEstimate() {
        if (samples.coversZones(2)) {
            List<Long> zones = computeZoneMedians();
            List<Long> voters = selectAgreeing(zones, clock.getOriginMicros());
            if (voters.isEmpty()) {
                voters = selectAgreeing(zones, clock.getCalendarOriginMicros());
            }
            clock.setCalendarOrigin(Samples.selectMedian(voters.isEmpty() ? zones : voters, clock.getOriginMicros()));
            checkWallClock();
        }
    }

    /** Whether at least two zones answer, and all that answer confirm calendar time. */
    boolean isUnanimous() {
        return samples.coversZones(2)
                && computeZoneMedians().stream()
                        .allMatch(origin -> Math.abs(origin - clock.getCalendarOriginMicros()) <= UNANIMITY_MICROS);
    }

    private List<Long> computeZoneMedians() {
        return samples.groupWallOrigins().stream()
                .map(origins -> Samples.selectMedian(origins, clock.getOriginMicros()))
                .toList();
    }

    private static List<Long> selectAgreeing(List<Long> origins, long referenceMicros) {
        return origins.stream()
                .filter(origin -> Samples.isAgreement(origin, referenceMicros))
                .toList();
    }

    private void checkWallClock() {
        long offsetMicros = clock.getOffsetMicros();
        if (Math.abs(offsetMicros) < Samples.AGREEMENT_MICROS) {
            isWallClockWrong = false;
        } else if (Math.abs(offsetMicros) > WARNING_OFFSET_MICROS && !isWallClockWrong) {
            isWallClockWrong = true;
            context.host
                    .listener()
                    .onWarning("the wall clock of this node is " + Math.abs(offsetMicros) / 1000 + " ms "
                            + (offsetMicros > 0 ? "ahead of" : "behind")
                            + " the cluster's calendar time, which is used instead");
        }
    }
}
