package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values so that unsigned byte order is the clustering order of their type. No encoding is a prefix of
 * another, so encodings can be concatenated, and complementing one gives descending order. Equal values have equal
 * encodings; a decimal therefore loses its trailing zeros.
 */
public final class OrderedEncoding {
    private static final int END = 0;
    private static final int NULL = 1;
    private static final int PRESENT = 2;
    private static final int ESCAPED_ZERO = 0xFF;

    /** A timeuuid compares its low half as signed bytes. */
    private static final long BYTE_SIGN_BITS = 0x8080808080808080L;

    private OrderedEncoding() {}

    public static byte[] encode(DataType type, byte[] value) {
        ByteWriter writer = Writers.create(value.length + 2);
        writeAscending(type, value, writer);
        return writer.toArray();
    }

    /** Compares the encodings of two values. Integers and strings need not be encoded for that. */
    static int compare(DataType type, ByteView first, ByteView second) {
        int byteOrder = first.compareUnsigned(second);
        if (byteOrder == 0 || type == NativeType.TEXT || type == NativeType.ASCII || type == NativeType.BLOB) {
            return byteOrder;
        }
        return type instanceof NativeType scalar && scalar.isInteger() && scalar.getFixedLength() > 0
                ? Long.compare(first.toLong(), second.toLong())
                : Arrays.compareUnsigned(encode(type, first.toArray()), encode(type, second.toArray()));
    }

    public static void write(DataType type, byte[] value, boolean isDescending, ByteWriter writer) {
        int offset = writer.getLength();
        writeAscending(type, value, writer);
        if (isDescending) {
            writer.invertFrom(offset);
        }
    }

    public static byte[] read(DataType type, boolean isDescending, ByteReader reader) {
        if (!isDescending) {
            return readAscending(type, reader);
        }
        ByteReader inverted = reader.invertRemaining();
        byte[] value = readAscending(type, inverted);
        reader.skip(inverted.getOffset());
        return value;
    }

    private static void writeAscending(DataType type, byte[] value, ByteWriter writer) {
        switch (type) {
            case NativeType scalar -> writeScalar(scalar, value, writer);
            case CollectionType collection -> {
                List<byte[]> elements = collection.unpack(value);
                for (int index = 0; index < elements.size(); index++) {
                    writeAscending(collection.getElementType(index), elements.get(index), writer.writeByte(PRESENT));
                }
                writer.writeByte(END);
            }
            case StructType struct -> {
                List<byte @Nullable []> fields = StructType.unpackPresent(value);
                // Without trailing nulls, keys stay the same when a user-defined type gains a field.
                while (!fields.isEmpty() && fields.getLast() == null) {
                    fields.removeLast();
                }
                for (int index = 0; index < fields.size(); index++) {
                    byte[] field = fields.get(index);
                    writer.writeByte(field == null ? NULL : PRESENT);
                    if (field != null) {
                        writeAscending(struct.getFieldType(index), field, writer);
                    }
                }
                writer.writeByte(END);
            }
        }
    }

    private static byte[] readAscending(DataType type, ByteReader reader) {
        return switch (type) {
            case NativeType scalar -> readScalar(scalar, reader);
            case CollectionType collection -> {
                List<byte[]> elements = new ArrayList<>();
                while (reader.readByte() != END) {
                    elements.add(readAscending(collection.getElementType(elements.size()), reader));
                }
                yield collection.pack(elements);
            }
            case StructType struct -> {
                List<byte @Nullable []> fields = new ArrayList<>();
                for (int marker = reader.readByte(); marker != END; marker = reader.readByte()) {
                    if (fields.size() == struct.fieldTypes().size()) {
                        throw invalid("A key has a field of type %s that this node does not know yet; retry"
                                .formatted(struct));
                    }
                    fields.add(marker == NULL ? null : readAscending(struct.getFieldType(fields.size()), reader));
                }
                yield StructType.pack(struct.unpack(StructType.pack(fields)));
            }
        };
    }

    private static void writeScalar(NativeType type, byte[] value, ByteWriter writer) {
        int length = value.length;
        switch (type) {
            case ASCII, TEXT, BLOB, INET, DURATION -> writeEscaped(value, writer);
            case BOOLEAN -> writer.writeBoolean(value[0] != 0);
            case DATE -> writer.writeRaw(value);
            case TINYINT, SMALLINT, INT, BIGINT, COUNTER, TIME, TIMESTAMP ->
                writer.writeFixed(Values.toLong(value) ^ getSignBit(length), length);
            case FLOAT, DOUBLE -> {
                long bits = Values.toLong(value);
                writer.writeFixed(bits < 0 ? ~bits : bits ^ getSignBit(length), length);
            }
            case UUID, TIMEUUID -> {
                ByteReader reader = new ByteReader(value);
                writer.writeLong(Uuids.toOrderedBits(reader.readLong()));
                writer.writeLong(reader.readLong() ^ (type == NativeType.TIMEUUID ? BYTE_SIGN_BITS : 0));
            }
            case VARINT -> {
                byte[] minimal = new BigInteger(value).toByteArray();
                int signedLength = minimal[0] < 0 ? -minimal.length : minimal.length;
                writer.writeFixed(signedLength ^ getSignBit(Short.BYTES), Short.BYTES)
                        .writeRaw(minimal);
            }
            case DECIMAL -> writeDecimal(Values.toDecimal(value), writer);
        }
    }

    private static byte[] readScalar(NativeType type, ByteReader reader) {
        int length = type.getFixedLength();
        return switch (type) {
            case ASCII, TEXT, BLOB, INET, DURATION -> readEscaped(reader);
            case BOOLEAN, DATE -> reader.readRaw(length);
            case TINYINT, SMALLINT, INT, BIGINT, COUNTER, TIME, TIMESTAMP -> {
                byte[] value = reader.readRaw(length);
                value[0] ^= Byte.MIN_VALUE;
                yield value;
            }
            case FLOAT, DOUBLE -> {
                long bits = reader.readFixed(length);
                yield Values.ofFixed(bits < 0 ? bits ^ getSignBit(length) : ~bits, length);
            }
            case UUID, TIMEUUID ->
                Uuids.create(
                        Uuids.fromOrderedBits(reader.readLong()),
                        reader.readLong() ^ (type == NativeType.TIMEUUID ? BYTE_SIGN_BITS : 0));
            case VARINT -> reader.readRaw(Math.abs((short) (reader.readFixed(Short.BYTES) ^ getSignBit(Short.BYTES))));
            case DECIMAL -> Values.ofDecimal(readDecimal(reader));
        };
    }

    private static long getSignBit(int byteCount) {
        return 1L << (byteCount * Byte.SIZE - 1);
    }

    private static void writeEscaped(byte[] value, ByteWriter writer) {
        for (byte next : value) {
            writer.writeByte(next);
            if (next == 0) {
                writer.writeByte(ESCAPED_ZERO);
            }
        }
        writer.writeByte(0).writeByte(END);
    }

    private static byte[] readEscaped(ByteReader reader) {
        ByteWriter value = Writers.create(Math.max(0, reader.getRemaining() - 2));
        for (int next = reader.readByte(); next != 0 || reader.readByte() == ESCAPED_ZERO; next = reader.readByte()) {
            value.writeByte(next);
        }
        return value.toArray();
    }

    /** Writes the sign, then the magnitude as a decimal exponent and significant digits, reversed if negative. */
    private static void writeDecimal(BigDecimal value, ByteWriter writer) {
        writer.writeByte(value.signum() + 1);
        if (value.signum() != 0) {
            String digits = value.unscaledValue().abs().toString();
            int significantLength = digits.length();
            while (digits.charAt(significantLength - 1) == '0') {
                significantLength--;
            }
            write(NativeType.BIGINT, Values.ofLong((long) digits.length() - value.scale()), value.signum() < 0, writer);
            write(NativeType.ASCII, Values.ofText(digits.substring(0, significantLength)), value.signum() < 0, writer);
        }
    }

    private static BigDecimal readDecimal(ByteReader reader) {
        int signum = reader.readByte() - 1;
        if (signum == 0) {
            return BigDecimal.ZERO;
        }
        long exponent = Values.toLong(read(NativeType.BIGINT, signum < 0, reader));
        String digits = Values.toText(read(NativeType.ASCII, signum < 0, reader));
        BigDecimal magnitude = new BigDecimal(new BigInteger(digits), (int) (digits.length() - exponent));
        return signum < 0 ? magnitude.negate() : magnitude;
    }
}
