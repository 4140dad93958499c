package io.rondo.cql.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link ByteWriter}. A read past the end throws {@link IndexOutOfBoundsException}. */
public final class ByteReader {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] buffer;
    private int offset;

    public ByteReader(byte[] buffer) {
        this(buffer, 0);
    }

    public ByteReader(byte[] buffer, int offset) {
        this.buffer = buffer;
        this.offset = offset;
    }

    /** Continues at {@code newOffset} of {@code newBuffer}. */
    public ByteReader reset(byte[] newBuffer, int newOffset) {
        buffer = newBuffer;
        offset = newOffset;
        return this;
    }

    public int getOffset() {
        return offset;
    }

    public int getRemaining() {
        return buffer.length - offset;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return buffer[offset++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    /** Reads a two's complement number of {@code byteCount} bytes. */
    public long readFixed(int byteCount) {
        offset += byteCount;
        return getFixed(buffer, offset - byteCount, byteCount);
    }

    static long getFixed(byte[] bytes, int start, int byteCount) {
        if (byteCount == Long.BYTES) {
            return (long) LONG.get(bytes, start);
        }
        long value = bytes[start];
        for (int index = 1; index < byteCount; index++) {
            value = value << Byte.SIZE | (bytes[start + index] & 0xFF);
        }
        return value;
    }

    public long readLong() {
        return readFixed(Long.BYTES);
    }

    public long readVarlong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    public int readVarint() {
        return buffer[offset] >= 0 ? buffer[offset++] : (int) readVarlong();
    }

    public byte[] readRaw(int byteCount) {
        int start = offset;
        skip(byteCount);
        return Arrays.copyOfRange(buffer, start, offset);
    }

    public byte[] readBytes() {
        return readRaw(readVarint());
    }

    /** As {@link #readBytes}, without a copy. */
    public void readBytesInto(ByteView view) {
        readRawInto(view, readVarint());
    }

    /** As {@link #readNullableBytes}, without a copy. */
    public @Nullable ByteView readNullableView() {
        int lengthPlusOne = readVarint();
        return lengthPlusOne == 0 ? null : readRawInto(new ByteView(), lengthPlusOne - 1);
    }

    public String readString() {
        return new String(readBytes(), UTF_8);
    }

    public byte @Nullable [] readNullableBytes() {
        int lengthPlusOne = readVarint();
        return lengthPlusOne == 0 ? null : readRaw(lengthPlusOne - 1);
    }

    /** Reads a number of elements. Each takes at least a byte, so the input bounds what the caller allocates. */
    public int readCount() {
        int count = readVarint();
        Objects.checkFromIndexSize(offset, count, buffer.length);
        return count;
    }

    public <T> List<T> readList(Function<ByteReader, T> elementReader) {
        int size = readCount();
        List<T> elements = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            elements.add(elementReader.apply(this));
        }
        return elements;
    }

    public void skip(int byteCount) {
        Objects.checkFromIndexSize(offset, byteCount, buffer.length);
        offset += byteCount;
    }

    /** A reader of the complement of the remaining bytes: the inverse of {@link ByteWriter#invertFrom}. */
    public ByteReader invertRemaining() {
        ByteWriter inverted =
                new ByteWriter(getRemaining()).writeRaw(Arrays.copyOfRange(buffer, offset, buffer.length));
        inverted.invertFrom(0);
        return new ByteReader(inverted.toArray());
    }

    private ByteView readRawInto(ByteView view, int byteCount) {
        skip(byteCount);
        return view.set(buffer, offset - byteCount, byteCount);
    }
}
