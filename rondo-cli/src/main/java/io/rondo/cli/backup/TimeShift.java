package io.rondo.cli.backup;

import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.server.backup.BackupMetadata;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Converts the expiry times of a backup to the cluster time of a restore. Three clocks show the time between the two, and any
 * of them may be wrong: cluster time, the nodes' calendar time, and this machine's wall clock. An interval counts as far as
 * this machine and cluster time both show it. Calendar time can share this machine's error, so it only replaces a clock that has run backward.
 */
record TimeShift(long micros, GapConversion gaps) {
    /** A smaller shift is the error of the clocks, and would only change write times. */
    private static final long MIN_SHIFT_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** A backup's point can lead the clocks by seconds, so only a longer negative interval proves a clock wrong. */
    private static final long MIN_PLAUSIBLE_MICROS = TimeUnit.SECONDS.toMicros(-10);

    /** @param target the metadata of the new cluster, which was read at {@code wallClockMicros} */
    static TimeShift create(Manifest manifest, int range, BackupMetadata target, long wallClockMicros) {
        long clusterElapsedMicros = target.clusterMicros()
                - Timestamp.toClusterMicros(manifest.ranges().get(range).pointMicros());
        long sourceCalendarMicros = manifest.metadata().calendarMicros();
        long wallElapsedMicros = wallClockMicros - manifest.wallClockMicros();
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
        ClockGaps sourceGaps = manifest.metadata()
                .clockGaps()
                .selectEndedBy(manifest.ranges().get(range).pointMicros());
        return new TimeShift(
                Math.abs(shiftMicros) < MIN_SHIFT_MICROS ? 0 : shiftMicros,
                new GapConversion(sourceGaps, target.clockGaps()));
    }

    static long readWallClockMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }

    Write.Put applyTo(Write.Put row) {
        return Partition.getTableId(row.key()) == Partition.NO_TABLE
                ? row
                : new Write.Put(
                        row.key(),
                        gaps.convertRow(
                                micros == 0 ? row.value() : StoredRow.shiftIfExpiring(row.value(), micros), micros));
    }
}
