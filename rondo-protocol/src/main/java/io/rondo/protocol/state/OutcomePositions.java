package io.rondo.protocol.state;

import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.LogInterval;
import it.unimi.dsi.fastutil.longs.LongList;

/** The commit timestamp and the journal position of each outcome of {@code interval}, in any order. */
public record OutcomePositions(LogInterval interval, LongList timestampsMicros, LongList positions) {
    /** The longest prefix of the interval whose outcomes are all below {@code position} in the journal. */
    public LogInterval selectPrefix(long position) {
        long endMicros = interval.toMicros();
        for (int index = 0; index < positions.size(); index++) {
            if (positions.getLong(index) >= position) {
                endMicros = Math.min(endMicros, timestampsMicros.getLong(index));
            }
        }
        return interval.selectBelow(Bound.of(endMicros));
    }
}
