package io.rondo.server.backup;

import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Converts the expiry times of a backup to the cluster time of a restore. Three clocks show the time between the two, and any
 * of them may be wrong: cluster time, the nodes' calendar time, and this machine's wall clock. An interval counts as far as
 * this machine and cluster time both show it. Calendar time can share this machine's error, so it only replaces a clock that has run backward.
 */
public record TimeShift(long micros, GapConversion gaps) {
    public static final TimeShift NONE = new TimeShift(0, new GapConversion(ClockGaps.NONE, ClockGaps.NONE));

    /** A smaller shift is the error of the clocks, and would only change write times. */
    private static final long MIN_SHIFT_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** A backup's point can lead the clocks by seconds, so only a longer negative interval proves a clock wrong. */
    private static final long MIN_PLAUSIBLE_MICROS = TimeUnit.SECONDS.toMicros(-10);

    /**
     * The conversion for rows as of {@code pointMicros}.
     *
     * @param sourceWallClockMicros the wall clock at {@code pointMicros}
     * @param target the metadata of the new cluster, which was read at {@code wallClockMicros}
     */
    public static TimeShift create(
            BackupMetadata source,
            long pointMicros,
            long sourceWallClockMicros,
            BackupMetadata target,
            long wallClockMicros) {
        long clusterElapsedMicros = target.clusterMicros() - Timestamp.toClusterMicros(pointMicros);
        long sourceCalendarMicros = source.calendarMicros();
        long wallElapsedMicros = wallClockMicros - sourceWallClockMicros;
        long calendarElapsedMicros =
                sourceCalendarMicros == 0 ? wallElapsedMicros : target.calendarMicros() - sourceCalendarMicros;
        long nodeElapsedMicros = LongStream.of(clusterElapsedMicros, calendarElapsedMicros)
                .filter(micros -> micros >= MIN_PLAUSIBLE_MICROS)
                .findFirst()
                .orElse(wallElapsedMicros);
        long elapsedMicros = Math.min(
                nodeElapsedMicros,
                wallElapsedMicros >= MIN_PLAUSIBLE_MICROS ? wallElapsedMicros : calendarElapsedMicros);
        long shiftMicros = clusterElapsedMicros - Math.max(0, elapsedMicros);
        ClockGaps sourceGaps = source.clockGaps().selectEndedBy(pointMicros);
        return new TimeShift(
                Math.abs(shiftMicros) < MIN_SHIFT_MICROS ? 0 : shiftMicros,
                new GapConversion(sourceGaps, target.clockGaps()));
    }

    /**
     * The conversion for a target with the ID of the source, in which a cell expires with its original. A negative shift shows that the target has not
     * reached the point, as when it runs on earlier copies of the disks.
     */
    public TimeShift selectForSameCluster() {
        return micros < 0 ? this : NONE;
    }

    public static long readWallClockMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }

    public Write.Put applyTo(Write.Put row) {
        return Partition.getTableId(row.key()) == Partition.NO_TABLE
                ? row
                : new Write.Put(
                        row.key(),
                        gaps.convertRow(
                                micros == 0 ? row.value() : StoredRow.shiftIfExpiring(row.value(), micros), micros));
    }
}
