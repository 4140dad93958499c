package io.rondo.cli.shell;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.ValueText;
import io.rondo.cql.type.Values;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of scalar values in files. Unlike CQL constants, it refuses abbreviated forms, and has a form for the 16 bytes of an IPv4-mapped address. */
final class ScalarText {
    private static final Pattern SIGNED_YEAR = Pattern.compile("[-+]\\d+-");
    private static final Pattern SHORT_YEAR = Pattern.compile("\\d{1,3}-");
    private static final Pattern FLOATING_POINT = Pattern.compile("[-+]?(NaN|Infinity|[\\d.]+([eE][-+]?\\d+)?)");
    private static final Pattern ADDRESS = Pattern.compile("\\d+(\\.\\d+){3}|[^:%]*:[^%]*");
    private static final int IPV6_BYTE_COUNT = 16;
    private static final String MAPPED_ADDRESS_PREFIX = "0x00000000000000000000ffff";

    private ScalarText() {}

    /** Null for a zero-length value of a type that has none. Cassandra stores those, and drivers read them as null. */
    static @Nullable String format(NativeType type, byte[] value) {
        if (value.length == 0 && !type.isString() && type != NativeType.BLOB) {
            return null;
        }
        String text = ValueText.format(type, value);
        boolean isMappedAddress = type == NativeType.INET && value.length == IPV6_BYTE_COUNT && !text.contains(":");
        return isMappedAddress ? ValueText.format(NativeType.BLOB, value) : text;
    }

    /**
     * Throws {@link CqlException} unless {@code text} is a value of {@code type}.
     *
     * @param isKey whether the value is part of a primary key, a set element or a map key
     */
    static byte[] parse(NativeType type, String text, boolean isKey) {
        return switch (type) {
            case DATE, TIMESTAMP -> parseDateOrTimestamp(type, text);
            case FLOAT, DOUBLE -> parseFloatingPoint(type, text);
            case INET -> parseAddress(text, isKey);
            default -> Literals.parse(type, text);
        };
    }

    /** ISO 8601 has signed years outside 0000 to 9999. */
    private static byte[] parseDateOrTimestamp(NativeType type, String text) {
        if (SHORT_YEAR.matcher(text).lookingAt()) {
            throw createError(type, text, "expected a year of four digits first, as in 2024-01-31");
        }
        if (!SIGNED_YEAR.matcher(text).lookingAt()) {
            return Literals.parse(type, text);
        }
        try {
            return type == NativeType.DATE
                    ? Literals.toDate(LocalDate.parse(text).toEpochDay())
                    : Values.ofLong(OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeException | ArithmeticException e) {
            throw createError(type, text, "expected ISO 8601");
        }
    }

    private static byte[] parseFloatingPoint(NativeType type, String text) {
        if (!FLOATING_POINT.matcher(text).matches()) {
            throw createError(type, text, "expected a number with a decimal point and no grouping or suffix");
        }
        byte[] value = Literals.parse(type, text);
        double number = type == NativeType.FLOAT ? Float.parseFloat(text) : Double.parseDouble(text);
        if (Double.isInfinite(number) && !text.endsWith("Infinity")) {
            throw createError(type, text, "it is out of range");
        }
        return value;
    }

    private static byte[] parseAddress(String text, boolean isKey) {
        if (text.startsWith("0x")) {
            return NativeType.INET.normalize(Literals.parse(NativeType.BLOB, text.substring(2)));
        }
        if (!ADDRESS.matcher(text).matches()) {
            throw createError(NativeType.INET, text, "expected four numbers, or an IPv6 address without a scope");
        }
        byte[] value = Literals.parse(NativeType.INET, text);
        if (isKey && text.contains(":") && value.length < IPV6_BYTE_COUNT) {
            throw createError(
                    NativeType.INET,
                    text,
                    "it is ambiguous; write %s for the value that CQL constants and the Java and Go drivers give it, or %s%s for that of Python and Node.js"
                            .formatted(
                                    ValueText.format(NativeType.INET, value),
                                    MAPPED_ADDRESS_PREFIX,
                                    HexFormat.of().formatHex(value)));
        }
        return value;
    }

    private static CqlException createError(NativeType type, String text, String reason) {
        return CqlException.invalid("Cannot parse '%.100s' as a value of type %s: %s".formatted(text, type, reason));
    }
}
