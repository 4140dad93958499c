package io.rondo.protocol.catchup;

import java.util.BitSet;

/** Schedules the passes in which a suspended replica copies deletions. A pass visits each range once, and is followed by a pause in proportion to its duration. */
final class DeletionSchedule {
    private static final long UNSCHEDULED = Long.MAX_VALUE;
    private static final int PAUSE_FACTOR = 4;

    private final long minPauseMicros;
    private final BitSet finishedRanges = new BitSet();
    private long passStartMicros = UNSCHEDULED;

    /** @param minPauseMicros also precedes the first pass, so that a short suspension needs no snapshot */
    DeletionSchedule(long minPauseMicros) {
        this.minPauseMicros = minPauseMicros;
    }

    /** Those of {@code suspendedRanges} that the current pass has yet to finish. */
    BitSet selectDueRanges(BitSet suspendedRanges, long nowMicros) {
        BitSet remainingRanges = (BitSet) suspendedRanges.clone();
        remainingRanges.andNot(finishedRanges);
        if (suspendedRanges.isEmpty()) {
            finishedRanges.clear();
            passStartMicros = UNSCHEDULED;
        } else if (remainingRanges.isEmpty()) {
            finishedRanges.clear();
            long durationMicros = nowMicros - Math.min(nowMicros, passStartMicros);
            passStartMicros = nowMicros + Math.max(minPauseMicros, PAUSE_FACTOR * durationMicros);
        } else if (passStartMicros == UNSCHEDULED) {
            passStartMicros = nowMicros + minPauseMicros;
        }
        return nowMicros >= passStartMicros ? remainingRanges : new BitSet();
    }

    void markFinished(int rangeIndex) {
        finishedRanges.set(rangeIndex);
    }
}
