package io.rondo.cql.command;

import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.host.Clock;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Times the rounds of consensus and the response checks of one write, whose normal duration does not make it late. */
final class CheckTimer {
    private final Clock clock;
    private final LongArrayList stepDurations = new LongArrayList();
    private long stepStartMicros;
    private long minRoundMicros = Long.MAX_VALUE;
    private int lastRoundIndex;

    CheckTimer(Clock clock) {
        this.clock = clock;
        stepStartMicros = clock.getMonotonicMicros();
    }

    void finishRound() {
        lastRoundIndex = stepDurations.size();
        finishStep();
        minRoundMicros = Math.min(minRoundMicros, stepDurations.getLong(lastRoundIndex));
    }

    void finishStep() {
        long nowMicros = clock.getMonotonicMicros();
        stepDurations.add(nowMicros - stepStartMicros);
        stepStartMicros = nowMicros;
    }

    /**
     * Whether the write was delayed by more than its checks explain.
     *
     * @param delayMicros how much longer it has taken from its driver to its last commit than the equal write that has run
     * @param intervalMicros by how much its driver timestamp exceeds that write's
     */
    boolean isLate(long delayMicros, long intervalMicros) {
        // Within less than a round, the driver cannot have had the earlier response, so this may be a speculative
        // execution.
        long normalMicros = intervalMicros < minRoundMicros * 3 / 4 ? 0 : sumNormalDurations();
        return delayMicros > WriteStamp.MAX_REORDERING_MICROS + normalMicros;
    }

    /** A step that has taken much longer than the fastest round has stalled. */
    private long sumNormalDurations() {
        return stepDurations
                .longStream()
                .limit(lastRoundIndex)
                .map(micros -> Math.min(micros, minRoundMicros * 3 / 2))
                .sum();
    }
}
