package io.rondo.archive.catalog;

import io.rondo.archive.format.ClockSample;
import io.rondo.protocol.txn.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Converts between dates and cluster time, which stands still while all nodes are down.
 *
 * @param samples in ascending order
 */
public record CalendarMap(List<ClockSample> samples) {
    public long toCalendarMicros(long clusterMicros) {
        long offsetMicros = samples.isEmpty() ? 0 : samples.getFirst().offsetMicros();
        for (ClockSample sample : samples) {
            offsetMicros = sample.clusterMicros() <= clusterMicros ? sample.offsetMicros() : offsetMicros;
        }
        return clusterMicros + offsetMicros;
    }

    public Instant toInstant(long clusterMicros) {
        return Instant.EPOCH.plus(toCalendarMicros(clusterMicros), ChronoUnit.MICROS);
    }

    /** A date that the calendar has skipped gives the time of the skip. One that it has passed twice gives the later time. */
    public long toClusterMicros(Instant time) {
        long calendarMicros = Math.clamp(
                TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time)),
                0,
                Timestamp.REBASE_OFFSET_MICROS);
        long limitMicros = Long.MAX_VALUE;
        for (int index = samples.size() - 1; index >= 0; index--) {
            long clusterMicros = calendarMicros - samples.get(index).offsetMicros();
            if (index == 0 || clusterMicros >= samples.get(index).clusterMicros()) {
                return Math.min(clusterMicros, limitMicros);
            }
            limitMicros = samples.get(index).clusterMicros();
        }
        return calendarMicros;
    }
}
