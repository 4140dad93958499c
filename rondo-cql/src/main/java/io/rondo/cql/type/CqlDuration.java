package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** A value of type duration. Its three parts never differ in sign. */
public record CqlDuration(int months, int days, long nanos) {
    public CqlDuration {
        if ((months < 0 || days < 0 || nanos < 0) && (months > 0 || days > 0 || nanos > 0)) {
            throw invalid("The months, days and nanoseconds of a duration must have the same sign");
        }
    }

    public static CqlDuration decode(byte[] value) {
        try {
            ByteReader reader = new ByteReader(value);
            return new CqlDuration(
                    Math.toIntExact(readVint(reader)), Math.toIntExact(readVint(reader)), readVint(reader));
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw invalid("Invalid value of type duration: expected 32-bit months and days, and nanoseconds");
        }
    }

    public byte[] encode() {
        ByteWriter writer = Writers.create(16);
        writeVint(writer, months);
        writeVint(writer, days);
        writeVint(writer, nanos);
        return writer.toArray();
    }

    /** Reads the native protocol's zigzag {@code [vint]}, whose leading one bits count the bytes after the first. */
    private static long readVint(ByteReader reader) {
        int firstByte = reader.readByte();
        int extraBytes = Integer.numberOfLeadingZeros(~firstByte & 0xFF) - 24;
        long zigzag = firstByte & (0xFF >> extraBytes);
        for (int index = 0; index < extraBytes; index++) {
            zigzag = zigzag << Byte.SIZE | reader.readByte();
        }
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    private static void writeVint(ByteWriter writer, long value) {
        long zigzag = (value << 1) ^ (value >> 63);
        int extraBytes = Math.min(8, (63 - Long.numberOfLeadingZeros(zigzag | 1)) / 7);
        int leadingBits = extraBytes == 8 ? 0 : (int) (zigzag >>> (extraBytes * Byte.SIZE));
        writer.writeByte(~(0xFF >> extraBytes) | leadingBits).writeFixed(zigzag, extraBytes);
    }
}
