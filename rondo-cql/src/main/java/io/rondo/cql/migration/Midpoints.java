package io.rondo.cql.migration;

import static java.math.BigInteger.ONE;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.OrderedEncoding;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Bisects the values of a type. Among values of varying length the shortest goes first, so that repeated bisection reaches each value. */
final class Midpoints {
    /** Ends the bisection of strings and numbers, which is otherwise infinite. */
    private static final int MAX_DIGIT_COUNT = 256;

    private static final int SURROGATE_COUNT = Character.MAX_SURROGATE - Character.MIN_SURROGATE + 1;

    private Midpoints() {}

    /** A value between the exclusive bounds, of which null is none. Returns null if there is no such value, and for inet and composite types. */
    static byte @Nullable [] findMidpoint(DataType type, byte @Nullable [] lower, byte @Nullable [] upper) {
        return type instanceof NativeType scalar ? bisectScalars(scalar, lower, upper) : null;
    }

    private static byte @Nullable [] bisectScalars(NativeType type, byte @Nullable [] lower, byte @Nullable [] upper) {
        return switch (type) {
            case INET -> null;
            case ASCII -> bisectStrings(lower, upper, 1 << 7, Midpoints::decodeBytes, Midpoints::encodeBytes);
            case BLOB -> bisectStrings(lower, upper, 1 << 8, Midpoints::decodeBytes, Midpoints::encodeBytes);
            case TEXT ->
                bisectStrings(
                        lower,
                        upper,
                        Character.MAX_CODE_POINT + 1 - SURROGATE_COUNT,
                        Midpoints::decodeText,
                        Midpoints::encodeText);
            case VARINT, DECIMAL -> bisectNumbers(type, lower, upper);
            default -> bisectEncodings(type, lower, upper);
        };
    }

    /** For a type of fixed length, whose valid values have adjacent encodings. */
    private static byte @Nullable [] bisectEncodings(
            NativeType type, byte @Nullable [] lower, byte @Nullable [] upper) {
        int length = type.getFixedLength();
        BigInteger first = switch (type) {
            case TIME -> encodeOrdered(type, Values.ofLong(0));
            case TIMEUUID -> ONE.shiftLeft(124);
            default -> BigInteger.ZERO;
        };
        BigInteger end = switch (type) {
            case TIME -> encodeOrdered(type, Values.ofLong(LocalTime.MAX.toNanoOfDay() + 1));
            case TIMEUUID -> ONE.shiftLeft(125);
            case BOOLEAN -> BigInteger.TWO;
            default -> ONE.shiftLeft(length * Byte.SIZE);
        };
        BigInteger low = lower == null ? first : encodeOrdered(type, lower).add(ONE);
        BigInteger high = upper == null ? end : encodeOrdered(type, upper);
        BigInteger middle = type.isInteger() || type == NativeType.TIMESTAMP
                ? findMiddleMagnitude(low, high, encodeOrdered(type, new byte[length]))
                : findMiddle(low, high);
        if (middle == null) {
            return null;
        }
        byte[] encoding = HexFormat.of().parseHex(("%0" + 2 * length + "x").formatted(middle));
        byte[] value = OrderedEncoding.read(type, false, new ByteReader(encoding));
        // All NaNs have one encoding, so another one would not narrow the bounds.
        return Arrays.equals(OrderedEncoding.encode(type, value), encoding) ? value : null;
    }

    private static byte @Nullable [] bisectNumbers(NativeType type, byte @Nullable [] lower, byte @Nullable [] upper) {
        boolean isInteger = type == NativeType.VARINT;
        Function<byte[], BigDecimal> decoder =
                isInteger ? value -> new BigDecimal(new BigInteger(value)) : Values::toDecimal;
        BigDecimal lowerNumber = lower == null ? BigDecimal.ZERO : decoder.apply(lower);
        BigDecimal upperNumber = upper == null ? BigDecimal.ZERO : decoder.apply(upper);
        if (countDigits(lowerNumber) + countDigits(upperNumber) > 2 * MAX_DIGIT_COUNT) {
            return null;
        }
        // A missing bound doubles the other.
        BigDecimal distance =
                lowerNumber.abs().max(upperNumber.abs()).add(BigDecimal.ONE).multiply(BigDecimal.TWO);
        BigDecimal low = lower == null ? upperNumber.subtract(distance) : lowerNumber;
        BigDecimal high = upper == null ? lowerNumber.add(distance) : upperNumber;
        for (int scale = 0; scale <= (isInteger ? 0 : MAX_DIGIT_COUNT); scale++) {
            BigInteger middle = findMiddle(
                    low.setScale(scale, RoundingMode.FLOOR).unscaledValue().add(ONE),
                    high.setScale(scale, RoundingMode.CEILING).unscaledValue());
            if (middle != null) {
                return isInteger ? middle.toByteArray() : Values.ofDecimal(new BigDecimal(middle, scale));
            }
        }
        return null;
    }

    /** Takes a string for a sequence of digits below {@code radix}. */
    private static byte @Nullable [] bisectStrings(
            byte @Nullable [] lower,
            byte @Nullable [] upper,
            int radix,
            Function<byte[], int[]> decoder,
            Function<int[], byte[]> encoder) {
        int[] lowerDigits = lower == null ? null : decoder.apply(lower);
        int[] upperDigits = upper == null ? null : decoder.apply(upper);
        BigInteger base = BigInteger.valueOf(radix);
        for (int length = 0; length <= MAX_DIGIT_COUNT; length++) {
            // A prefix of a bound is below it, and an extension is above it.
            BigInteger middle = findMiddle(
                    lowerDigits == null
                            ? BigInteger.ZERO
                            : joinDigits(lowerDigits, length, base)
                                    .add(lowerDigits.length >= length ? ONE : BigInteger.ZERO),
                    upperDigits == null
                            ? base.pow(length)
                            : joinDigits(upperDigits, length, base)
                                    .add(upperDigits.length > length ? ONE : BigInteger.ZERO));
            if (middle != null) {
                int[] digits = new int[length];
                for (int index = length - 1; index >= 0; index--) {
                    digits[index] = middle.mod(base).intValue();
                    middle = middle.divide(base);
                }
                return encoder.apply(digits);
            }
        }
        return null;
    }

    /** Of the integers from {@code first} to {@code end} exclusive, or null if there are none. */
    private static @Nullable BigInteger findMiddle(BigInteger first, BigInteger end) {
        return first.compareTo(end) < 0 ? first.add(end).shiftRight(1) : null;
    }

    /** As {@link #findMiddle}, but first bisects the bit length of the distance above {@code zero}, because most keys are small and positive. */
    private static @Nullable BigInteger findMiddleMagnitude(BigInteger first, BigInteger end, BigInteger zero) {
        int firstBitLength = first.subtract(zero).bitLength();
        int endBitLength = end.subtract(zero).bitLength();
        return first.compareTo(zero) > 0 && endBitLength - firstBitLength > 2
                ? zero.add(ONE.shiftLeft((firstBitLength + endBitLength) / 2))
                : findMiddle(first, end);
    }

    private static long countDigits(BigDecimal number) {
        return number.precision() + Math.abs((long) number.scale());
    }

    private static BigInteger encodeOrdered(NativeType type, byte[] value) {
        return new BigInteger(1, OrderedEncoding.encode(type, value));
    }

    /** The number that {@code digits} form when truncated to {@code length}, or padded with zeros. */
    private static BigInteger joinDigits(int[] digits, int length, BigInteger base) {
        BigInteger number = BigInteger.ZERO;
        for (int digit : Arrays.copyOf(digits, length)) {
            number = number.multiply(base).add(BigInteger.valueOf(digit));
        }
        return number;
    }

    private static int[] decodeBytes(byte[] value) {
        return IntStream.range(0, value.length)
                .map(index -> Byte.toUnsignedInt(value[index]))
                .toArray();
    }

    private static byte[] encodeBytes(int[] digits) {
        byte[] value = new byte[digits.length];
        for (int index = 0; index < value.length; index++) {
            value[index] = (byte) digits[index];
        }
        return value;
    }

    /** UTF-8 has the order of its code points, and no surrogates. */
    private static int[] decodeText(byte[] value) {
        return Values.toText(value)
                .codePoints()
                .map(codePoint -> codePoint < Character.MIN_SURROGATE ? codePoint : codePoint - SURROGATE_COUNT)
                .toArray();
    }

    private static byte[] encodeText(int[] digits) {
        int[] codePoints = Arrays.stream(digits)
                .map(digit -> digit < Character.MIN_SURROGATE ? digit : digit + SURROGATE_COUNT)
                .toArray();
        return Values.ofText(new String(codePoints, 0, codePoints.length));
    }
}
