package io.rondo.protocol.state;

import static io.rondo.protocol.txn.Timestamp.REBASE_OFFSET_MICROS;

import io.rondo.protocol.host.Clock;

/**
 * The current timestamp of a range. Wrong clocks in release 0.4.0 can have left a range with timestamps far in the future, which a
 * transaction would carry to other ranges, expiring their cells. Such a range is <em>rebased</em>: it continues above them, with
 * timestamps that stand for the true cluster time. Those spread to other ranges without harm. See journal/cluster-time.md.
 */
public final class RangeClock {
    /** After a full stop of release 0.4.0, cluster time can be almost this far behind the timestamps of a right clock. */
    public static final long MIN_LEAD_MICROS = 900_000_000;

    /** Ranges are rebased only this long after a start or the upgrade. A later lead is a lag of this node, such as a suspension. */
    private static final long REBASE_PERIOD_MICROS = 10_000_000;

    private final Clock clock;
    private long rebaseDeadlineMicros = Long.MAX_VALUE;

    RangeClock(Clock clock) {
        this.clock = clock;
    }

    long getCurrentMicros(RangeState range) {
        return clock.getClusterMicros() + (getLatestMicros(range) >= REBASE_OFFSET_MICROS ? REBASE_OFFSET_MICROS : 0);
    }

    /** The next barrier or transaction makes that durable, and takes it to the other replicas. */
    void rebaseIfAhead(RangeState range, long nowMicros) {
        if (nowMicros < Math.min(rebaseDeadlineMicros, clock.getConfirmationDeadlineMicros())
                && clock.isUpgradeComplete()) {
            rebaseDeadlineMicros = Math.min(rebaseDeadlineMicros, nowMicros + REBASE_PERIOD_MICROS);
            if (getLatestMicros(range) > getCurrentMicros(range) + MIN_LEAD_MICROS) {
                range.highestMicros = Math.max(range.highestMicros, REBASE_OFFSET_MICROS + clock.getClusterMicros());
            }
        }
    }

    private static long getLatestMicros(RangeState range) {
        return Math.max(range.fenceMicros, range.highestMicros);
    }
}
