package io.rondo.cli.backup;

import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.row.Write;
import java.util.concurrent.TimeUnit;

/**
 * Converts the expiry times of a backup to the cluster time of a restore. Either cluster's time may differ from the date,
 * so the time between the two is the shorter of what they and this machine's wall clock show.
 */
record TimeShift(long micros) {
    /** A smaller shift is the error of the clocks, and would only change write times. */
    private static final long MIN_SHIFT_MICROS = TimeUnit.SECONDS.toMicros(1);

    static TimeShift create(long clusterElapsedMicros, long wallElapsedMicros) {
        long shiftMicros = clusterElapsedMicros - Math.max(0, Math.min(clusterElapsedMicros, wallElapsedMicros));
        return new TimeShift(Math.abs(shiftMicros) < MIN_SHIFT_MICROS ? 0 : shiftMicros);
    }

    static long readWallClockMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }

    Write.Put applyTo(Write.Put row) {
        return micros == 0 || Partition.getTableId(row.key()) == Partition.NO_TABLE
                ? row
                : new Write.Put(row.key(), StoredRow.shiftIfExpiring(row.value(), micros));
    }
}
