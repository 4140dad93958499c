package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.syntax.Expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses constants of the scalar types. */
public final class Literals {
    /** A date is stored as an unsigned day count in which this value is 1970-01-01. */
    public static final long EPOCH_DAY = 1L << 31;

    private static final int MAX_NUMBER_LENGTH = 3 * NativeType.MAX_NUMBER_BYTES;
    private static final Pattern INTEGER = Pattern.compile("-?\\d+");
    private static final DateTimeFormatter TIMESTAMP = createFormatter("u-M-d[['T'][' ']H:m[:s]]");
    private static final DateTimeFormatter DATE = createFormatter("u-M-d");
    private static final Pattern SHORT_YEAR = Pattern.compile("-?\\d{1,3}-");
    private static final Pattern SINGLE_DIGIT_TIME_FIELD = Pattern.compile("(?<![\\d.])(?=\\d(?!\\d))");
    private static final Pattern TIMESTAMP_PARTS =
            Pattern.compile("(\\d+-\\d+-\\d+(?:[T ]\\d+:\\d+(?::\\d+)?)?)(?:\\.(\\d{1,9}))? ?([A-Za-z+-].*)?");

    private Literals() {}

    /** Whether a constant of {@code kind} can denote a value of {@code type}. */
    public static boolean accepts(NativeType type, Literal.Kind kind) {
        boolean isTemporal = type == NativeType.DATE || type == NativeType.TIME || type == NativeType.TIMESTAMP;
        return switch (kind) {
            case STRING -> type.isString() || isTemporal || type == NativeType.INET || type == NativeType.DURATION;
            case INTEGER -> type.isNumeric() || isTemporal;
            case FLOAT -> type.isNumeric() && !type.isInteger();
            case BOOLEAN -> type == NativeType.BOOLEAN;
            case UUID -> type == NativeType.UUID || type == NativeType.TIMEUUID;
            case BLOB -> type == NativeType.BLOB;
            case DURATION -> type == NativeType.DURATION;
        };
    }

    /** The type of {@code literal} where nothing else determines it. */
    public static NativeType getDefaultType(Literal literal) {
        return switch (literal.kind()) {
            case STRING -> NativeType.TEXT;
            case INTEGER -> {
                int length = parse(NativeType.VARINT, literal.text()).length;
                yield length <= Integer.BYTES
                        ? NativeType.INT
                        : length <= Long.BYTES ? NativeType.BIGINT : NativeType.VARINT;
            }
            case FLOAT -> {
                double rounded = Numbers.toNumber(NativeType.DOUBLE, parse(NativeType.DOUBLE, literal.text()))
                        .doubleValue();
                boolean losesDigits = Double.isFinite(rounded)
                        && BigDecimal.valueOf(rounded)
                                        .compareTo(Values.toDecimal(parse(NativeType.DECIMAL, literal.text())))
                                != 0;
                yield losesDigits ? NativeType.DECIMAL : NativeType.DOUBLE;
            }
            case BOOLEAN -> NativeType.BOOLEAN;
            case UUID -> NativeType.UUID;
            case BLOB -> NativeType.BLOB;
            case DURATION -> NativeType.DURATION;
        };
    }

    /** The value of {@code literal} for the receiver {@code name} of {@code type}. */
    public static byte[] parseAs(Literal literal, String name, DataType type) {
        if (type instanceof TupleType tuple && literal.kind() == Literal.Kind.STRING) {
            return TupleText.parseTuple(tuple, literal.text());
        }
        if (!(type instanceof NativeType scalar) || !accepts(scalar, literal.kind())) {
            throw invalid("Invalid %s constant (%.100s) for \"%s\" of type %s"
                    .formatted(literal.kind(), literal.text(), name, type));
        }
        return parse(scalar, literal.text());
    }

    /** Parses {@code text}, in the form of {@link Literal#text}. */
    public static byte[] parse(NativeType type, String text) {
        if (type.isNumeric() && text.length() > MAX_NUMBER_LENGTH) {
            throw invalid("A number is limited to " + MAX_NUMBER_LENGTH + " characters");
        }
        try {
            return type.normalize(
                    switch (type) {
                        case ASCII, TEXT -> Values.ofText(text);
                        case BLOB -> HexFormat.of().parseHex(text);
                        case BOOLEAN -> Values.ofBoolean(parseBoolean(text));
                        case TINYINT -> Values.ofFixed(Byte.parseByte(text), Byte.BYTES);
                        case SMALLINT -> Values.ofFixed(Short.parseShort(text), Short.BYTES);
                        case INT -> Values.ofInt(Integer.parseInt(text));
                        case BIGINT, COUNTER -> Values.ofLong(Long.parseLong(text));
                        case VARINT -> new BigInteger(text).toByteArray();
                        case FLOAT -> Values.ofFloat(Float.parseFloat(text));
                        case DOUBLE -> Values.ofDouble(Double.parseDouble(text));
                        case DECIMAL -> Values.ofDecimal(new BigDecimal(text));
                        case UUID, TIMEUUID -> Values.ofUuid(parseUuid(text));
                        case INET -> InetAddress.ofLiteral(text).getAddress();
                        case DATE ->
                            isInteger(text)
                                    ? Values.ofInt(Integer.parseUnsignedInt(text))
                                    : toDate(parseDate(text).toEpochDay());
                        case TIME ->
                            Values.ofLong(
                                    isInteger(text)
                                            ? Long.parseLong(text)
                                            : parseTime(text).toNanoOfDay());
                        case TIMESTAMP -> Values.ofLong(isInteger(text) ? Long.parseLong(text) : parseTimestamp(text));
                        case DURATION -> DurationText.parse(text).encode();
                    });
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw invalid("Cannot parse '%.100s' as a value of type %s".formatted(text, type));
        }
    }

    /** The value of type date that is {@code epochDay} days after 1970-01-01. */
    public static byte[] toDate(long epochDay) {
        return Values.ofFixed(Math.toIntExact(epochDay) + EPOCH_DAY, Integer.BYTES);
    }

    public static long getEpochDay(byte[] date) {
        return Integer.toUnsignedLong((int) Values.toLong(date)) - EPOCH_DAY;
    }

    private static DateTimeFormatter createFormatter(String pattern) {
        return DateTimeFormatter.ofPattern(pattern, Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
    }

    private static boolean isInteger(String text) {
        return INTEGER.matcher(text).matches();
    }

    /** {@link UUID#fromString} alone pads groups that are too short. */
    private static UUID parseUuid(String text) {
        UUID uuid = UUID.fromString(text);
        if (!uuid.toString().equalsIgnoreCase(text)) {
            throw new IllegalArgumentException(text);
        }
        return uuid;
    }

    private static boolean parseBoolean(String text) {
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException(text);
        }
        return Boolean.parseBoolean(text);
    }

    /** Refuses a year of fewer than four digits, as Cassandra does: 15-01-27 is not meant to be in the year 15. */
    private static LocalDate parseDate(String text) {
        if (SHORT_YEAR.matcher(text).lookingAt()) {
            throw new IllegalArgumentException(text);
        }
        return text.startsWith("+") ? LocalDate.parse(text) : LocalDate.parse(text, DATE);
    }

    private static LocalTime parseTime(String text) {
        boolean hasSeconds = text.indexOf(':') != text.lastIndexOf(':');
        return LocalTime.parse(
                hasSeconds ? SINGLE_DIGIT_TIME_FIELD.matcher(text).replaceAll("0") : text);
    }

    /** A timestamp without a zone is in UTC, so that it means the same on every node. */
    private static long parseTimestamp(String text) {
        Matcher parts = TIMESTAMP_PARTS.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(text);
        }
        TemporalAccessor parsed = TIMESTAMP.parseBest(parts.group(1), LocalDateTime::from, LocalDate::from);
        LocalDateTime local = parsed instanceof LocalDateTime dateTime
                ? dateTime
                : parseDate(parts.group(1)).atStartOfDay();
        ZoneId zone = parts.group(3) == null ? ZoneOffset.UTC : TimeZones.parseZone(parts.group(3));
        int millis = parts.group(2) == null ? 0 : Integer.parseInt((parts.group(2) + "00").substring(0, 3));
        return local.atZone(zone).toInstant().toEpochMilli() + millis;
    }
}
