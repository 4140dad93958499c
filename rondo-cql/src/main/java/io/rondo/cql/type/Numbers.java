package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** Arithmetic and conversions on serialized values of the numeric types. */
public final class Numbers {
    /** Bounds the power of ten by which a decimal is rescaled, and so the size of intermediate results. */
    private static final int MAX_RESCALE_DIGITS = 4096;

    private static final int MIN_QUOTIENT_SCALE = 32;
    private static final int MAX_QUOTIENT_SCALE = 1000;

    private Numbers() {}

    /**
     * Computes {@code left operator right} for one of {@code + - * / %}.
     *
     * @param isChecked whether overflow is an error; otherwise integers wrap around and floats become infinite
     */
    public static byte[] apply(NativeType type, byte[] left, char operator, byte[] right, boolean isChecked) {
        try {
            return switch (type) {
                case FLOAT, DOUBLE -> {
                    double result = applyToDoubles(
                            toNumber(type, left).doubleValue(),
                            operator,
                            toNumber(type, right).doubleValue());
                    if (isChecked && !Double.isFinite(type == NativeType.FLOAT ? (float) result : result)) {
                        throw new ArithmeticException("the result is not finite");
                    }
                    yield type == NativeType.FLOAT ? Values.ofFloat((float) result) : Values.ofDouble(result);
                }
                case DECIMAL ->
                    type.normalize(Values.ofDecimal(
                            applyToDecimals(Values.toDecimal(left), operator, Values.toDecimal(right))));
                case VARINT ->
                    type.normalize(applyToIntegers(new BigInteger(left), operator, new BigInteger(right))
                            .toByteArray());
                default -> {
                    long result = applyToLongs(Values.toLong(left), operator, Values.toLong(right), isChecked);
                    byte[] value = Values.ofFixed(result, type.getFixedLength());
                    if (isChecked && Values.toLong(value) != result) {
                        throw new ArithmeticException("overflow");
                    }
                    yield value;
                }
            };
        } catch (ArithmeticException e) {
            // The JIT compiler may omit the message of an exception, and this text must be deterministic.
            throw invalid("The operation %s %s %s overflows or divides by zero".formatted(type, operator, type));
        }
    }

    /** Converts between numeric types as Java's casts do. */
    public static byte[] convert(NativeType source, byte[] value, NativeType target) {
        if (source == target) {
            return value;
        }
        Number number = toNumber(source, value);
        return switch (target) {
            case FLOAT -> Values.ofFloat(number.floatValue());
            case DOUBLE -> Values.ofDouble(number.doubleValue());
            case DECIMAL -> Values.ofDecimal(toDecimal(number));
            case VARINT ->
                target.normalize(toDecimal(checkScale(number)).toBigInteger().toByteArray());
            case BIGINT, COUNTER -> Values.ofLong(checkScale(number).longValue());
            default -> Values.ofFixed(checkScale(number).intValue(), target.getFixedLength());
        };
    }

    /** Whether {@link #convert} loses more than the fraction or the precision of {@code value}. */
    public static boolean isOutOfRange(NativeType source, byte[] value, NativeType target) {
        if (!isFinite(source, value)) {
            return target.isInteger();
        }
        if (!target.isInteger() || target == NativeType.VARINT) {
            return !isFinite(target, convert(source, value, target));
        }
        Number number = checkScale(toNumber(source, value));
        BigDecimal exact = isFloatingPoint(source) ? new BigDecimal(number.doubleValue()) : toDecimal(number);
        return exact.toBigInteger().bitLength() >= target.getFixedLength() * Byte.SIZE;
    }

    public static boolean isFinite(NativeType type, byte[] value) {
        return !isFloatingPoint(type) || Double.isFinite(toNumber(type, value).doubleValue());
    }

    /** The type of the result of an operator. */
    public static NativeType promote(NativeType left, NativeType right) {
        int length = Math.max(getWidth(left), getWidth(right));
        if (!left.isInteger() || !right.isInteger()) {
            return length <= Float.BYTES
                    ? NativeType.FLOAT
                    : length == Double.BYTES ? NativeType.DOUBLE : NativeType.DECIMAL;
        }
        NativeType wider = getWidth(left) == length ? left : right;
        return wider == NativeType.COUNTER ? NativeType.BIGINT : wider;
    }

    public static Number toNumber(NativeType type, byte[] value) {
        return switch (type) {
            case FLOAT -> Float.valueOf(Values.toFloat(value));
            case DOUBLE -> Double.valueOf(Values.toDouble(value));
            case DECIMAL -> Values.toDecimal(value);
            case VARINT -> new BigInteger(value);
            default -> Long.valueOf(Values.toLong(value));
        };
    }

    private static boolean isFloatingPoint(NativeType type) {
        return type == NativeType.FLOAT || type == NativeType.DOUBLE;
    }

    private static int getWidth(NativeType type) {
        return type.getFixedLength() == 0 ? Integer.MAX_VALUE : type.getFixedLength();
    }

    private static BigDecimal toDecimal(Number number) {
        try {
            return new BigDecimal(number.toString());
        } catch (NumberFormatException e) {
            throw invalid(number + " cannot be converted to a decimal");
        }
    }

    private static Number checkScale(Number number) {
        if (number instanceof BigDecimal decimal && Math.abs((long) decimal.scale()) > MAX_RESCALE_DIGITS) {
            throw invalid("The exponent of a decimal in a calculation is limited to " + MAX_RESCALE_DIGITS);
        }
        return number;
    }

    private static long applyToLongs(long left, char operator, long right, boolean isChecked) {
        return switch (operator) {
            case '+' -> isChecked ? Math.addExact(left, right) : left + right;
            case '-' -> isChecked ? Math.subtractExact(left, right) : left - right;
            case '*' -> isChecked ? Math.multiplyExact(left, right) : left * right;
            case '/' -> isChecked ? Math.divideExact(left, right) : left / right;
            default -> left % right;
        };
    }

    private static double applyToDoubles(double left, char operator, double right) {
        return switch (operator) {
            case '+' -> left + right;
            case '-' -> left - right;
            case '*' -> left * right;
            case '/' -> left / right;
            default -> left % right;
        };
    }

    private static BigInteger applyToIntegers(BigInteger left, char operator, BigInteger right) {
        return switch (operator) {
            case '+' -> left.add(right);
            case '-' -> left.subtract(right);
            case '*' -> left.multiply(right);
            case '/' -> left.divide(right);
            default -> left.remainder(right);
        };
    }

    private static BigDecimal applyToDecimals(BigDecimal left, char operator, BigDecimal right) {
        checkScale(left);
        checkScale(right);
        return switch (operator) {
            case '+' -> left.add(right);
            case '-' -> left.subtract(right);
            case '*' -> left.multiply(right);
            case '/' -> {
                int quotientDigits = (left.precision() - left.scale()) - (right.precision() - right.scale());
                int scale = Math.max(
                        MIN_QUOTIENT_SCALE - Math.min(0, quotientDigits), Math.max(left.scale(), right.scale()));
                yield left.divide(right, Math.min(scale, MAX_QUOTIENT_SCALE), RoundingMode.HALF_UP)
                        .stripTrailingZeros();
            }
            default -> left.remainder(right);
        };
    }
}
