package io.rondo.cql.reclaim;

import io.rondo.cql.horizon.Horizon;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The times of the request IDs whose outcomes a node has seen in its files. Only those enter a {@link Horizon}: if it covered all of the
 * past, a period with fast clocks would make it cover the IDs that follow their correction. Thread-safe.
 */
final class OutcomeTimes {
    private static final long PERIOD_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final Map<Long, Horizon.Interval> intervalsByPeriod = new ConcurrentHashMap<>();

    void addTime(long millis) {
        Horizon.Interval known = intervalsByPeriod.get(millis / PERIOD_MILLIS);
        if (known == null || millis < known.firstMillis() || millis > known.lastMillis()) {
            intervalsByPeriod.merge(
                    millis / PERIOD_MILLIS,
                    new Horizon.Interval(millis, millis),
                    (old, _) -> new Horizon.Interval(
                            Math.min(old.firstMillis(), millis), Math.max(old.lastMillis(), millis)));
        }
    }

    /** A horizon that contains every added time before {@code endMillis}. */
    Horizon selectBefore(long endMillis) {
        return intervalsByPeriod.values().stream()
                .sorted(Comparator.comparingLong(Horizon.Interval::firstMillis))
                .map(interval -> new Horizon(List.of(interval)).selectBefore(endMillis))
                .reduce(Horizon.EMPTY, Horizon::merge);
    }

    /** Forgets the periods that end before {@code endMillis}. An outcome that remains in a file is added again. */
    void removeBefore(long endMillis) {
        intervalsByPeriod.values().removeIf(interval -> interval.lastMillis() < endMillis);
    }
}
