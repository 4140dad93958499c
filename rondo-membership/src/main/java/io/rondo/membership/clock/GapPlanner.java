package io.rondo.membership.clock;

import io.rondo.membership.message.LagLevel;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.protocol.ring.ClockGaps.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Divides a step among the outages that have caused the lag, oldest first. */
final class GapPlanner {
    private GapPlanner() {}

    /**
     * The gaps that take cluster time to {@code targetOriginMicros}. The part beyond the lag counts for every cell.
     *
     * @param levels of any nodes. One that has started late dates an outage too late, so the earliest date of each lag counts.
     */
    static List<Gap> planGaps(ClusterClock clock, List<LagLevel> levels, long targetOriginMicros, int epoch) {
        long nowMicros = clock.getOwnMicros();
        long targetMicros = targetOriginMicros - clock.getOriginMicros();
        long coveredMicros = clock.getGaps().sumLengthMicros();
        List<LagLevel> sortedLevels = new ArrayList<>(levels);
        sortedLevels.sort(Comparator.comparingLong(LagLevel::sinceMicros));
        sortedLevels.add(new LagLevel(nowMicros + coveredMicros, targetMicros + LagHistory.RESOLUTION_MICROS));
        List<Gap> gaps = new ArrayList<>();
        for (LagLevel level : sortedLevels) {
            if (coveredMicros < targetMicros && level.lagMicros() - coveredMicros >= LagHistory.RESOLUTION_MICROS / 2) {
                long startMicros = nowMicros + coveredMicros;
                coveredMicros = Math.min(targetMicros, level.lagMicros() + LagHistory.RESOLUTION_MICROS);
                gaps.add(new Gap(epoch, level.sinceMicros(), startMicros, nowMicros + coveredMicros));
            }
        }
        return gaps;
    }
}
