package io.rondo.protocol.codec;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes numbers, arrays and lists. Lengths are checked against the remaining input before anything is allocated. */
public final class Wire {
    private Wire() {}

    /** Writes seven bits per byte, so that small non-negative values are short. */
    public static void writeVarint(ByteBuf buffer, long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            buffer.writeByte((int) rest | 0x80);
        }
        buffer.writeByte((int) rest);
    }

    public static long readVarint(ByteBuf buffer) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = buffer.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint is longer than 64 bits");
    }

    public static int readIntVarint(ByteBuf buffer) {
        return Math.toIntExact(readVarint(buffer));
    }

    public static void writeBytes(ByteBuf buffer, byte[] bytes) {
        writeVarint(buffer, bytes.length);
        buffer.writeBytes(bytes);
    }

    public static byte[] readBytes(ByteBuf buffer) {
        byte[] bytes = new byte[readLength(buffer)];
        buffer.readBytes(bytes);
        return bytes;
    }

    public static void writeLongs(ByteBuf buffer, long[] values) {
        writeVarint(buffer, values.length);
        for (long value : values) {
            buffer.writeLong(value);
        }
    }

    public static long[] readLongs(ByteBuf buffer) {
        long[] values = new long[readLength(buffer)];
        for (int index = 0; index < values.length; index++) {
            values[index] = buffer.readLong();
        }
        return values;
    }

    public static <T> void writeList(ByteBuf buffer, List<T> list, BiConsumer<ByteBuf, T> writer) {
        writeVarint(buffer, list.size());
        for (int index = 0; index < list.size(); index++) {
            writer.accept(buffer, list.get(index));
        }
    }

    public static <T> List<T> readList(ByteBuf buffer, Function<ByteBuf, T> reader) {
        int size = readLength(buffer);
        if (size <= 1) {
            return size == 0 ? List.of() : List.of(reader.apply(buffer));
        }
        List<T> list = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            list.add(reader.apply(buffer));
        }
        return list;
    }

    public static <T> void writeNullable(ByteBuf buffer, @Nullable T value, BiConsumer<ByteBuf, T> writer) {
        buffer.writeBoolean(value != null);
        if (value != null) {
            writer.accept(buffer, value);
        }
    }

    public static <T> @Nullable T readNullable(ByteBuf buffer, Function<ByteBuf, T> reader) {
        return buffer.readBoolean() ? reader.apply(buffer) : null;
    }

    private static int readLength(ByteBuf buffer) {
        long length = readVarint(buffer);
        if (length < 0 || length > buffer.readableBytes()) {
            throw new IllegalArgumentException(
                    "length " + length + " exceeds the " + buffer.readableBytes() + " remaining bytes");
        }
        return (int) length;
    }
}
