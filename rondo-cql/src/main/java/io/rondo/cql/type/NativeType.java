package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.response.result.RawType;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The scalar types. Commands identify a type by its ordinal, so new constants go at the end. */
public enum NativeType implements DataType {
    ASCII(ProtocolConstants.DataType.ASCII, 0),
    BIGINT(ProtocolConstants.DataType.BIGINT, 8),
    BLOB(ProtocolConstants.DataType.BLOB, 0),
    BOOLEAN(ProtocolConstants.DataType.BOOLEAN, 1),
    COUNTER(ProtocolConstants.DataType.COUNTER, 8),
    DATE(ProtocolConstants.DataType.DATE, 4),
    DECIMAL(ProtocolConstants.DataType.DECIMAL, 0),
    DOUBLE(ProtocolConstants.DataType.DOUBLE, 8),
    DURATION(ProtocolConstants.DataType.DURATION, 0),
    FLOAT(ProtocolConstants.DataType.FLOAT, 4),
    INET(ProtocolConstants.DataType.INET, 0),
    INT(ProtocolConstants.DataType.INT, 4),
    SMALLINT(ProtocolConstants.DataType.SMALLINT, 2),
    TEXT(ProtocolConstants.DataType.VARCHAR, 0),
    TIME(ProtocolConstants.DataType.TIME, 8),
    TIMESTAMP(ProtocolConstants.DataType.TIMESTAMP, 8),
    TIMEUUID(ProtocolConstants.DataType.TIMEUUID, 16),
    TINYINT(ProtocolConstants.DataType.TINYINT, 1),
    UUID(ProtocolConstants.DataType.UUID, 16),
    VARINT(ProtocolConstants.DataType.VARINT, 0);

    /** Bounds the cost of conversions and arithmetic on varint and decimal values, which is not linear. */
    public static final int MAX_NUMBER_BYTES = 1024;

    private static final long NANOS_PER_DAY = 86_400_000_000_000L;

    private final int protocolId;
    private final int fixedLength;

    NativeType(int protocolId, int fixedLength) {
        this.protocolId = protocolId;
        this.fixedLength = fixedLength;
    }

    /** The type with the lower-case CQL name {@code name}, or null. */
    public static @Nullable NativeType findByName(String name) {
        for (NativeType type : values()) {
            if (type.toString().equals(name)) {
                return type;
            }
        }
        return name.equals("varchar") ? TEXT : null;
    }

    /** The length of every value in bytes, or 0 if it varies. */
    public int getFixedLength() {
        return fixedLength;
    }

    public boolean isInteger() {
        return this == TINYINT
                || this == SMALLINT
                || this == INT
                || this == BIGINT
                || this == COUNTER
                || this == VARINT;
    }

    public boolean isNumeric() {
        return isInteger() || this == FLOAT || this == DOUBLE || this == DECIMAL;
    }

    public boolean isString() {
        return this == TEXT || this == ASCII;
    }

    @Override
    public RawType toRawType() {
        // Protocol v4 has no duration type; drivers recognize this class name instead.
        return this == DURATION
                ? new RawType.RawCustom("org.apache.cassandra.db.marshal.DurationType")
                : requireNonNull(RawType.PRIMITIVES.get(protocolId));
    }

    @Override
    public byte[] normalize(byte[] value) {
        if (fixedLength != 0 && value.length != fixedLength) {
            throw invalid(
                    "Expected %d bytes for a value of type %s, got %d".formatted(fixedLength, this, value.length));
        }
        switch (this) {
            case ASCII -> check(isAscii(value), "it has a byte above 127");
            case TEXT -> check(isAscii(value) || isUtf8(value), "it is not valid UTF-8");
            case INET -> check(value.length == 4 || value.length == 16, "expected 4 or 16 bytes");
            case TIME -> check(Long.compareUnsigned(Values.toLong(value), NANOS_PER_DAY) < 0, "it exceeds one day");
            case TIMEUUID -> check(Uuids.getVersion(value) == 1, "it is not a version 1 UUID");
            case VARINT -> checkNumberLength(value.length);
            case DECIMAL -> checkNumberLength(value.length - Integer.BYTES);
            case DURATION -> {
                return CqlDuration.decode(value).encode();
            }
            default -> {}
        }
        return value;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private void checkNumberLength(int byteCount) {
        check(byteCount > 0 && byteCount <= MAX_NUMBER_BYTES, "expected 1 to " + MAX_NUMBER_BYTES + " bytes of digits");
    }

    private void check(boolean isValid, String reason) {
        if (!isValid) {
            throw invalid("Invalid value of type %s: %s".formatted(this, reason));
        }
    }

    private static boolean isAscii(byte[] value) {
        int union = 0;
        for (byte next : value) {
            union |= next;
        }
        return union >= 0;
    }

    private static boolean isUtf8(byte[] value) {
        return ByteBufUtil.isText(Unpooled.wrappedBuffer(value), StandardCharsets.UTF_8);
    }
}
