package io.rondo.protocol.state;

import static io.rondo.protocol.txn.Timestamp.REBASE_OFFSET_MICROS;

import io.rondo.protocol.host.Clock;

/**
 * The current timestamp of a range. Wrong clocks in release 0.4.0 can have left a range with timestamps in the future, which a
 * transaction would carry to other ranges, expiring their cells. Such a range is <em>rebased</em>: it continues above them, with
 * timestamps that stand for the true cluster time. Those spread to other ranges without harm. See journal/cluster-time.md.
 */
final class RangeClock {
    /** Exceeds the error of a settled cluster time, so only a wrong clock can have caused a larger lead. */
    private static final long MIN_LEAD_MICROS = 500_000;

    /** After a full stop of release 0.4.0, an unsettled time can be almost this far behind the timestamps of a right clock. */
    private static final long MIN_UNSETTLED_LEAD_MICROS = 900_000_000;

    private final Clock clock;

    RangeClock(Clock clock) {
        this.clock = clock;
    }

    long getCurrentMicros(RangeState range) {
        return clock.getClusterMicros() + (getLatestMicros(range) >= REBASE_OFFSET_MICROS ? REBASE_OFFSET_MICROS : 0);
    }

    /** Notes the timestamps that release 0.4.0 may have chosen. A later lead is a lag of this node, such as a missed step. */
    static void recordInheritedTimestamp(RangeState range) {
        range.inheritedMicros = getLatestMicros(range);
    }

    /** The next barrier or transaction makes that durable, and takes it to the other replicas. */
    void rebaseIfAhead(RangeState range, long nowMicros) {
        if (range.inheritedMicros != 0
                && clock.mayHaveLegacyTimestamps()
                && nowMicros < clock.getConfirmationDeadlineMicros()) {
            boolean isSettled = clock.isSettled();
            if (range.inheritedMicros - getCurrentMicros(range)
                    > (isSettled ? MIN_LEAD_MICROS : MIN_UNSETTLED_LEAD_MICROS)) {
                range.highestMicros = Math.max(range.highestMicros, REBASE_OFFSET_MICROS + clock.getClusterMicros());
            }
            if (isSettled) {
                range.inheritedMicros = 0;
            }
        }
    }

    private static long getLatestMicros(RangeState range) {
        return Math.max(range.fenceMicros, range.highestMicros);
    }
}
