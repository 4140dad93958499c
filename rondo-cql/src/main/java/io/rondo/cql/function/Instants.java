package io.rondo.cql.function;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.type.CqlDuration;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.DurationText;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Uuids;
import io.rondo.cql.type.Values;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/** Conversions and arithmetic on timestamps, dates and time-based UUIDs. */
public final class Instants {
    private static final long MILLIS_PER_DAY = 86_400_000;
    private static final long LOWEST_LOW_BITS = 0x8080808080808080L;
    private static final long HIGHEST_LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

    private Instants() {}

    public static boolean isInstant(DataType type) {
        return type == NativeType.TIMEUUID || type == NativeType.TIMESTAMP || type == NativeType.DATE;
    }

    /** The time of a value of a type that {@link #isInstant}, or of a bigint. */
    static long toUnixMillis(DataType type, byte[] value) {
        if (type == NativeType.TIMEUUID) {
            return Uuids.getUnixMillis(value);
        }
        return type == NativeType.DATE ? Literals.getEpochDay(value) * MILLIS_PER_DAY : Values.toLong(value);
    }

    /** A date, timestamp or bigint. */
    static byte[] fromUnixMillis(DataType type, long millis) {
        if (type != NativeType.DATE) {
            return Values.ofLong(millis);
        }
        long epochDay = millis / MILLIS_PER_DAY;
        if (epochDay != (int) epochDay) {
            throw invalid("The timestamp " + millis + " is out of range and cannot be cast to date");
        }
        return Literals.toDate(epochDay);
    }

    static byte[] addDuration(NativeType type, byte[] instant, CqlDuration duration, long sign) {
        if (type == NativeType.DATE ? duration.nanos() != 0 : duration.nanos() % 1_000_000 != 0) {
            throw invalid("The duration %s is more precise than a %s".formatted(DurationText.format(duration), type));
        }
        try {
            ZonedDateTime result = Instant.ofEpochMilli(toUnixMillis(type, instant))
                    .atZone(ZoneOffset.UTC)
                    .plusMonths(sign * duration.months())
                    .plusDays(sign * duration.days())
                    .plusNanos(sign * duration.nanos());
            return fromUnixMillis(type, result.toInstant().toEpochMilli());
        } catch (DateTimeException | ArithmeticException e) {
            throw invalid("Adding the duration %s overflows a %s".formatted(DurationText.format(duration), type));
        }
    }

    static byte[] getLowestUuid(long unixMillis) {
        return Uuids.createTimeBased(unixMillis * Uuids.TICKS_PER_MILLI, LOWEST_LOW_BITS);
    }

    static byte[] getHighestUuid(long unixMillis) {
        return Uuids.createTimeBased((unixMillis + 1) * Uuids.TICKS_PER_MILLI - 1, HIGHEST_LOW_BITS);
    }
}
