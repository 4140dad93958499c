package io.rondo.cql.interpreter;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;

/** The numeric types of the {@link Interpreter}. A value is a Long, a Float, a Double or a BigDecimal without trailing zeros. */
enum Type {
    TINYINT(1),
    INT(4),
    BIGINT(8),
    FLOAT(4),
    DOUBLE(8),
    DECIMAL(Integer.MAX_VALUE);

    private final int byteCount;

    Type(int byteCount) {
        this.byteCount = byteCount;
    }

    boolean isInteger() {
        return compareTo(BIGINT) <= 0;
    }

    boolean isWiderThanInt() {
        return byteCount > INT.byteCount;
    }

    /** The type of an operator's result. */
    Type promote(Type other) {
        int width = Math.max(byteCount, other.byteCount);
        return Arrays.stream(values())
                .filter(type -> type.isInteger() == (isInteger() && other.isInteger()) && type.byteCount >= width)
                .findFirst()
                .orElseThrow();
    }

    /** The type in which values are compared or coalesced. A float would round an int. */
    Type unify(Type other) {
        return promote(other) == FLOAT && (this == INT || other == INT) ? DOUBLE : promote(other);
    }

    /** Whether {@code literal} denotes a value of this type. */
    boolean accepts(Number literal) {
        return !isInteger()
                || (literal instanceof Long value && BigInteger.valueOf(value).bitLength() < 8 * byteCount);
    }

    /** @throws ArithmeticException on overflow */
    Number convert(Number value) {
        if (value == null) {
            return null;
        }
        Number result = switch (this) {
            case FLOAT -> (Number) value.floatValue();
            case DOUBLE -> (Number) value.doubleValue();
            case DECIMAL -> new BigDecimal(value.toString()).stripTrailingZeros();
            default ->
                (Number) (value instanceof Float || value instanceof Double
                                ? new BigDecimal(value.doubleValue())
                                : new BigDecimal(value.toString()))
                        .toBigInteger()
                        .longValueExact();
        };
        if (!accepts(result) || (this != DECIMAL && !Double.isFinite(result.doubleValue()))) {
            throw new ArithmeticException(value + " overflows " + this);
        }
        return result;
    }

    /** Decimals are neither divided nor taken modulo. */
    Number calculate(Number leftOperand, char operator, Number rightOperand) {
        Number left = convert(leftOperand);
        Number right = convert(rightOperand);
        if (this == FLOAT || this == DOUBLE) {
            double first = left.doubleValue();
            double second = right.doubleValue();
            double result = switch (operator) {
                case '+' -> first + second;
                case '-' -> first - second;
                case '*' -> first * second;
                case '/' -> first / second;
                default -> first % second;
            };
            return convert(result);
        }
        BigDecimal first = new BigDecimal(left.toString());
        BigDecimal second = new BigDecimal(right.toString());
        return convert(
                switch (operator) {
                    case '+' -> first.add(second);
                    case '-' -> first.subtract(second);
                    case '*' -> first.multiply(second);
                    case '/' -> first.divideToIntegralValue(second);
                    default -> first.remainder(second);
                });
    }

    int compare(Number left, Number right) {
        return switch (this) {
            case FLOAT, DOUBLE ->
                Double.compare(convert(left).doubleValue(), convert(right).doubleValue());
            default -> new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString()));
        };
    }

    /** Reads a value in the encoding of the native protocol. */
    Number decode(byte[] bytes) {
        if (bytes == null) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return switch (this) {
            case FLOAT -> (Number) buffer.getFloat();
            case DOUBLE -> (Number) buffer.getDouble();
            case DECIMAL -> convert(new BigDecimal(new BigInteger(bytes, 4, bytes.length - 4), buffer.getInt()));
            default -> (Number) new BigInteger(bytes).longValue();
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
