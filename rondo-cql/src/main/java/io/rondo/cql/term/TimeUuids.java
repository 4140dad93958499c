package io.rondo.cql.term;

import io.rondo.cql.type.Uuids;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Creates values of type timeuuid. */
final class TimeUuids {
    private static final long TICKS_PER_MICRO = Uuids.TICKS_PER_MILLI / 1000;
    private static final long MAX_LEAD_TICKS = 1000 * Uuids.TICKS_PER_MILLI;

    /** The variant bits of RFC 9562, and random bits that tell processes apart. */
    private static final long PROCESS_LOW_BITS = UUID.randomUUID().getLeastSignificantBits();

    private static final AtomicLong LAST_TICKS = new AtomicLong();
    private static final AtomicLong CLOCK_SEQUENCE = new AtomicLong();

    private TimeUuids() {}

    /** A unique value. Values increase within a process, unless the clock steps back by more than a second. */
    static byte[] generate(long calendarMicros) {
        long clockTicks = calendarMicros * TICKS_PER_MICRO;
        long ticks = LAST_TICKS.updateAndGet(
                last -> last < clockTicks || last > clockTicks + MAX_LEAD_TICKS ? clockTicks : last + 1);
        // The sequence keeps values unique when ticks repeat after a step of the clock.
        return Uuids.createTimeBased(ticks, PROCESS_LOW_BITS ^ CLOCK_SEQUENCE.incrementAndGet());
    }
}
