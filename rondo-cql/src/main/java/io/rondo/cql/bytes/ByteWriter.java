package io.rondo.cql.bytes;

import static io.rondo.cql.CqlException.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends big-endian numbers, varints and byte strings to a growing array. */
public final class ByteWriter {
    /** Above every limit on requests and results. It stops an expression that multiplies a large value. */
    private static final int MAX_LENGTH = 64 << 20;

    private byte[] buffer;
    private int length;

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public int getLength() {
        return length;
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        buffer[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes the lowest {@code byteCount} bytes of {@code value}. */
    public ByteWriter writeFixed(long value, int byteCount) {
        reserve(byteCount);
        for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            buffer[length++] = (byte) (value >>> shift);
        }
        return this;
    }

    public ByteWriter writeLong(long value) {
        return writeFixed(value, Long.BYTES);
    }

    /** Writes {@code value} as an unsigned LEB128 number. */
    public ByteWriter writeVarint(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        return writeByte((int) remaining);
    }

    public ByteWriter writeRaw(byte[] bytes) {
        reserve(bytes.length);
        System.arraycopy(bytes, 0, buffer, length, bytes.length);
        length += bytes.length;
        return this;
    }

    public ByteWriter writeBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeRaw(bytes);
    }

    public ByteWriter writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
        return bytes == null ? writeByte(0) : writeVarint(bytes.length + 1L).writeRaw(bytes);
    }

    public <T> ByteWriter writeList(List<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
        writeVarint(elements.size());
        for (int index = 0; index < elements.size(); index++) {
            elementWriter.accept(elements.get(index), this);
        }
        return this;
    }

    /** Complements every byte from {@code offset} on, which reverses the order of a prefix-free encoding. */
    public void invertFrom(int offset) {
        for (int index = offset; index < length; index++) {
            buffer[index] = (byte) ~buffer[index];
        }
    }

    /** The bytes written. The result may be the internal array, which later appends leave unchanged. */
    public byte[] toArray() {
        return length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
    }

    private void reserve(int byteCount) {
        if (length + byteCount > buffer.length) {
            if (length + byteCount > MAX_LENGTH) {
                throw invalid("A value or request exceeds the limit of " + MAX_LENGTH + " bytes");
            }
            buffer = Arrays.copyOf(buffer, Math.max(length + byteCount, buffer.length * 2));
        }
    }
}
