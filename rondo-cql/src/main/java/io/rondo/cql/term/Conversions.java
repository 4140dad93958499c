package io.rondo.cql.term;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.type.NativeType.ASCII;
import static io.rondo.cql.type.NativeType.BIGINT;
import static io.rondo.cql.type.NativeType.BLOB;
import static io.rondo.cql.type.NativeType.COUNTER;
import static io.rondo.cql.type.NativeType.DATE;
import static io.rondo.cql.type.NativeType.DURATION;
import static io.rondo.cql.type.NativeType.INT;
import static io.rondo.cql.type.NativeType.TEXT;
import static io.rondo.cql.type.NativeType.TIMESTAMP;
import static io.rondo.cql.type.NativeType.TIMEUUID;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Uuids;
import io.rondo.cql.type.ValueText;
import io.rondo.cql.type.Values;
import java.util.UUID;

/** Implicit and explicit conversions between types. */
public final class Conversions {
    private static final long MILLIS_PER_DAY = 86_400_000;

    private Conversions() {}

    /** Whether the bytes of a {@code source} value are also a meaningful {@code target} value. */
    public static boolean isAssignable(DataType source, DataType target) {
        if (source.freeze().equals(target.freeze())) {
            return true;
        }
        return target instanceof NativeType scalar
                && switch (scalar) {
                    case BLOB -> true;
                    case TEXT -> source == ASCII;
                    case UUID -> source == TIMEUUID;
                    case VARINT -> source == INT || source == BIGINT || source == TIMESTAMP;
                    case BIGINT -> source == TIMESTAMP || source == COUNTER;
                    case COUNTER, TIMESTAMP, TIME -> source == BIGINT;
                    case DATE -> source == INT;
                    default -> false;
                };
    }

    static Term cast(Term operand, DataType type) {
        if (operand.type().equals(type)) {
            return operand;
        }
        if (operand.type() instanceof NativeType source && type instanceof NativeType target) {
            if (source.isNumeric() && target.isNumeric() && target != COUNTER) {
                return NumericTerms.compileCast(operand, source, target);
            }
            if (target.isString() && source != BLOB && source != DURATION && source != TEXT) {
                return operand.map(target, value -> Values.ofText(ValueText.format(source, value)));
            }
            if (isInstant(source)
                    ? target == DATE || target == TIMESTAMP || (source == TIMESTAMP && target == BIGINT)
                    : source == BIGINT && (target == DATE || target == TIMESTAMP)) {
                return operand.convert(target, value -> fromUnixMillis(target, toUnixMillis(source, value)));
            }
        }
        throw invalid("A value of type %s cannot be cast to %s".formatted(operand.type(), type));
    }

    static boolean isInstant(DataType type) {
        return type == TIMEUUID || type == TIMESTAMP || type == DATE;
    }

    /** The time of a value of a type that {@link #isInstant}, or of a bigint. */
    static long toUnixMillis(DataType type, byte[] value) {
        if (type == TIMEUUID) {
            return Uuids.getUnixMillis(value);
        }
        return type == DATE ? Literals.getEpochDay(value) * MILLIS_PER_DAY : Values.toLong(value);
    }

    /** A date, timestamp or bigint. */
    static byte[] fromUnixMillis(DataType type, long millis) {
        if (type != DATE) {
            return Values.ofLong(millis);
        }
        long epochDay = millis / MILLIS_PER_DAY;
        if (epochDay != (int) epochDay) {
            throw invalid("The timestamp " + millis + " is out of range and cannot be cast to date");
        }
        return Literals.toDate(epochDay);
    }
}
