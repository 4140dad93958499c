package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Conversions between Java values and serialized scalars. */
public final class Values {
    /** No row can store a longer value. */
    static final int MAX_COMPUTED_BYTES = 16 << 20;

    private Values() {}

    /** Refuses a value that an expression is about to make longer than any stored one. */
    public static void checkComputedLength(long byteCount) {
        if (byteCount > MAX_COMPUTED_BYTES) {
            throw invalid("The size in bytes of a computed value is %d, above the limit of %d"
                    .formatted(byteCount, MAX_COMPUTED_BYTES));
        }
    }

    public static byte[] ofBoolean(boolean value) {
        return new byte[] {(byte) (value ? 1 : 0)};
    }

    public static byte[] ofInt(int value) {
        return ofFixed(value, Integer.BYTES);
    }

    public static byte[] ofLong(long value) {
        return ofFixed(value, Long.BYTES);
    }

    public static byte[] ofFixed(long value, int byteCount) {
        return Writers.create(byteCount).writeFixed(value, byteCount).toArray();
    }

    public static byte[] ofFloat(float value) {
        return ofInt(Float.floatToIntBits(value));
    }

    public static byte[] ofDouble(double value) {
        return ofLong(Double.doubleToLongBits(value));
    }

    public static byte[] ofDecimal(BigDecimal value) {
        return Writers.create(16)
                .writeFixed(value.scale(), Integer.BYTES)
                .writeRaw(value.unscaledValue().toByteArray())
                .toArray();
    }

    public static byte[] ofText(String value) {
        return value.getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] ofUuid(UUID value) {
        return Uuids.create(value.getMostSignificantBits(), value.getLeastSignificantBits());
    }

    /** Reads a signed integer of 1 to 8 bytes. */
    public static long toLong(byte[] value) {
        return new ByteReader(value).readFixed(value.length);
    }

    public static float toFloat(byte[] value) {
        return Float.intBitsToFloat((int) toLong(value));
    }

    public static double toDouble(byte[] value) {
        return Double.longBitsToDouble(toLong(value));
    }

    public static BigDecimal toDecimal(byte[] value) {
        int scale = (int) new ByteReader(value).readFixed(Integer.BYTES);
        return new BigDecimal(new BigInteger(value, Integer.BYTES, value.length - Integer.BYTES), scale);
    }

    public static String toText(byte[] value) {
        return new String(value, StandardCharsets.UTF_8);
    }

    public static UUID toUuid(byte[] value) {
        ByteReader reader = new ByteReader(value);
        return new UUID(reader.readLong(), reader.readLong());
    }
}
