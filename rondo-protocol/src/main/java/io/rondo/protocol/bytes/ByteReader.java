package io.rondo.protocol.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The inverse of {@link ByteWriter}. A read past the end throws {@link IndexOutOfBoundsException}, and a length is checked against
 * the remaining input before anything is allocated.
 */
public final class ByteReader {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final long[] NO_LONGS = {};

    private byte[] bytes;
    private int length;
    private int offset;

    public ByteReader(byte[] bytes) {
        this(bytes, 0);
    }

    public ByteReader(byte[] bytes, int offset) {
        this(bytes, offset, bytes.length);
    }

    ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.length = length;
    }

    /** Continues at {@code newOffset} of {@code newBytes}. */
    public ByteReader reset(byte[] newBytes, int newOffset) {
        bytes = newBytes;
        length = newBytes.length;
        offset = newOffset;
        return this;
    }

    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return length - offset;
    }

    public void skip(int byteCount) {
        consumeBytes(byteCount);
    }

    public boolean isReadable() {
        return offset < length;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return bytes[consumeBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) INT.get(bytes, consumeBytes(Integer.BYTES));
    }

    public long readLong() {
        return (long) LONG.get(bytes, consumeBytes(Long.BYTES));
    }

    /** Reads a two's complement number of {@code byteCount} bytes. */
    public long readFixed(int byteCount) {
        return getFixed(bytes, consumeBytes(byteCount), byteCount);
    }

    public long readVarlong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint is longer than 64 bits");
    }

    public int readVarint() {
        return bytes[offset] >= 0 ? readByte() : Math.toIntExact(readVarlong());
    }

    public byte[] readRaw(int byteCount) {
        int start = consumeBytes(byteCount);
        return Arrays.copyOfRange(bytes, start, offset);
    }

    public void readRaw(byte[] target, int targetOffset, int byteCount) {
        System.arraycopy(bytes, consumeBytes(byteCount), target, targetOffset, byteCount);
    }

    public byte[] readBytes() {
        return readRaw(readVarint());
    }

    /** As {@link #readBytes}, without a copy. */
    public void readBytesInto(ByteView view) {
        readRawInto(view, readVarint());
    }

    public byte @Nullable [] readNullableBytes() {
        return ByteView.toNullableArray(readNullableView());
    }

    public @Nullable ByteView readNullableView() {
        int lengthPlusOne = readVarint();
        return lengthPlusOne == 0 ? null : readRawInto(new ByteView(), lengthPlusOne - 1);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public long[] readLongs() {
        int count = readCount();
        long[] values = count == 0 ? NO_LONGS : new long[count];
        for (int index = 0; index < count; index++) {
            values[index] = readLong();
        }
        return values;
    }

    public <T> List<T> readList(Function<ByteReader, T> elementReader) {
        int size = readCount();
        return size == 0
                ? List.of()
                : size == 1 ? List.of(elementReader.apply(this)) : readElements(size, elementReader);
    }

    public <T> @Nullable T readNullable(Function<ByteReader, T> valueReader) {
        return readBoolean() ? valueReader.apply(this) : null;
    }

    private <T> List<T> readElements(int size, Function<ByteReader, T> elementReader) {
        List<T> list = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            list.add(elementReader.apply(this));
        }
        return list;
    }

    /** Reads a number of elements, each of which takes at least one byte. */
    public int readCount() {
        int count = readVarint();
        Objects.checkFromIndexSize(offset, count, length);
        return count;
    }

    /** A reader of the complement of the remaining bytes: the inverse of {@link ByteWriter#invertFrom}. */
    public ByteReader invertRemaining() {
        byte[] inverted = new byte[getRemaining()];
        for (int index = 0; index < inverted.length; index++) {
            inverted[index] = (byte) ~bytes[offset + index];
        }
        return new ByteReader(inverted);
    }

    /** The two's complement number of {@code byteCount} bytes at {@code start}. */
    public static long getFixed(byte[] source, int start, int byteCount) {
        if (byteCount == Long.BYTES) {
            return (long) LONG.get(source, start);
        }
        long value = source[start];
        for (int index = 1; index < byteCount; index++) {
            value = value << Byte.SIZE | (source[start + index] & 0xFF);
        }
        return value;
    }

    private ByteView readRawInto(ByteView view, int byteCount) {
        return view.set(bytes, consumeBytes(byteCount), byteCount);
    }

    /** Returns the offset of the next {@code byteCount} bytes. */
    private int consumeBytes(int byteCount) {
        int start = Objects.checkFromIndexSize(offset, byteCount, length);
        offset += byteCount;
        return start;
    }
}
